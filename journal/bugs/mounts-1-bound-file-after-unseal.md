# A bind mount of a sealed file gave `ESTALE` for ever after an unseal

- **Found by** an independent model that tested the fixes of the mount.
- **Symptom:** a container's bind mount of a reference file, and `/proc/self/exe` of a running program, no longer opened. No release had this.
- **Cause:** the fix of tenants-5 refused every OPEN of a node of an ended seal. The kernel's retry sends no LOOKUP for the root of a mount or a link
  in `/proc`, so it reached the same node.
- **Fix:** a file refuses only a thread's first attempt. The retry of an ordinary path fails at the LOOKUP in its stale directory, which also drops
  that cached entry.
- **Cost:** a user who makes the retry fail outside the mount, by a race, can open a cached name once. An `O_PATH` descriptor gives the same access on
  a local disk.
- **Test:** `TestSealedTree/BoundFileOpensAfterAnUnseal`.
