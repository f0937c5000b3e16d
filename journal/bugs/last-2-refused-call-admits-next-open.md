# After an unseal, a refused `fchmod` admitted the thread's next open

- **Found by** an independent model that tested the last fixes of the mount.
- **Symptom:** a user inside a sealed tree keeps a descriptor of `f`. Another mount unseals, and replaces `f` or makes its directory private. `fchmod`
  gives `ESTALE`, and the next `open("f")` reaches the old file, as every cached name did in 0.6.0. A refused call for a hard link of `f` did the same.
- **Cause:** `checkCachedPathOnce`, the fix of mounts-1, took the next request for the kernel's retry. But a call on a descriptor has none, and the
  retry of an ordinary path ends at a LOOKUP.
- **Fix:** it admits only a request with the same opcode and the same system call, and a failed LOOKUP ends that permission.
- **Cost:** one read of `/proc` per request for a file of an ended seal.
- **Test:** `TestSealedTree/RefusalAfterAnUnsealAdmitsNoOtherCall`.

## Without inspection

- **Symptom:** such a mount compared only the opcode, so a refused `fchmod` admitted one `chmod`, `chown`, `truncate` or `utimes` of that file by its cached name.
  If the name had been replaced, a `truncate` emptied the wrong file.
- **Fix:** a SETATTR is admitted only if it sets the same fields, with the same mode, owner and size. No call on a descriptor admits a `truncate`.
- **Cost:** on such a mount, a program gets past `ESTALE` only by repeating the same change.
- **Open:** a refused `fchmod` still admits a `chmod` to that mode, and `fchown`, `futimens` and `fsetxattr` their own counterparts. The requests equal those of the kernel's
  retry through a bind mount, which sends no LOOKUP either. The caller gains no access, since its descriptor allows that change. Expiring the cached names first
  was rejected: the notification needs the parent's lock while the SETATTR holds the file's, the reverse of an `unlink`.
- **Test:** `TestUninspectedRefusalAfterAnUnsealAdmitsNoOtherChange`.
