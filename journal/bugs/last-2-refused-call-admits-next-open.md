# After an unseal, a refused `fchmod` admitted the thread's next open

- **Found by** an independent model that tested the last fixes of the mount.
- **Symptom:** a user inside a sealed tree keeps a descriptor of `f`. Another mount unseals, and replaces `f` or makes its directory private. `fchmod`
  gives `ESTALE`, and the next `open("f")` reaches the old file, as every cached name did in 0.6.0.
- **Cause:** `checkCachedPathOnce`, the fix of mounts-1, takes the next request for the kernel's retry, but a call on a descriptor has none.
- **Fix:** none; the bug is open. Untried: record the opcode and the system call with `unsealedNode`.
- **Cost:** none.
- **Test:** none.
