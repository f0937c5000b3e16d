# `SEEK_END` and `sendfile` kept the size from before a tool shortened the file

- **Found by** an independent model that compared workloads with a local disk. No release before 0.5.0 had the bug.
- **Symptom:** after `SEEK_END`, `sort -u -o file file` and `fstat`, the writer's next `SEEK_END` gave the old size, so it saved NUL bytes.
- **Cause:** the mount does not know when a `SEEK_END` has ended, so it makes the kernel discard the next `fstat` with another size. Only a
  larger size was sent again.
- **Fix:** an `fstat` that moves its handle to a shorter version lowers the kernel's size, as `read` and `fsync` do.
- **Cost:** one call of the cache helper in such an `fstat`.
- **Test:** `TestFstatAfterSeekEndAndAShorteningToolLowersTheSize`.
