# After an unseal, a refused `fchmod` admitted the thread's next open

- **Found by** an independent model that tested the last fixes of the mount.
- **Symptom:** a user inside a sealed tree keeps a descriptor of `f`. Another mount unseals, and replaces `f` or makes its directory private. `fchmod`
  gives `ESTALE`, and the next `open("f")` reaches the old file, as every cached name did in 0.6.0. A refused call for a hard link of `f` did the same.
- **Cause:** `checkCachedPathOnce`, the fix of mounts-1, took the next request for the kernel's retry. But a call on a descriptor has none, and the
  retry of an ordinary path ends at a LOOKUP.
- **Fix:** it admits only a request with the same opcode and the same system call, and a failed LOOKUP ends that permission.
- **Cost:** one read of `/proc` per request for a file of an ended seal. A mount that cannot inspect its caller compares only the opcode, so a refused
  `fchmod` there still admits one `chmod`, `chown`, `truncate` or `utimes` of that file by its cached name, but no open.
- **Test:** `TestSealedTree/RefusalAfterAnUnsealAdmitsNoOtherCall`.
