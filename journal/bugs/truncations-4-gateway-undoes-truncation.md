# A gateway undoes a `truncate` by path while another handle writes

- **Found by** an independent model that tested the fix of [gateway-truncation-by-path](gateway-truncation-by-path.md), with local calls
  on the gateway's mount. Samba was not tried.
- **Symptom.** One process repeats `pwrite` below the new size while another calls `truncate`. `fstat` gave the old size, and the next save
  restored the truncated bytes, in 609 of 625 iterations. With `ftruncate` it was 0 of 128, and with an idle handle 0 of 275.
- **Cause** (by reading). `rebaseSharedCopies` skips a working copy that is dirty between a write and its save, and relies on a merge.
  The shared footprint has every write since the open, so `truncatesWritesOf` reports a conflict, and the save replaces the truncated version.
- **Fix.** The truncation saves the gateway's working copies, and holds their mutexes until it has moved them to its version.
- **Test.** `TestGatewayKeepsATruncationByPathDuringWrites`.
