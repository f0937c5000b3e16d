# Appends that the mount cannot inspect undo or split others (open)

- **Found by** a model that tested the caveats of the manual.
- **Symptom:** through AIO, a write with `RWF_APPEND` undid another mount's append. An 8 MiB append with `O_SYNC` can be split.
- **Cause:** `fuse_write_flags` sends only the flags of the open, and no request says whether it is the last of its call. The mount reads both from /proc, which fails for AIO, `io_uring` and callers that it cannot trace.
- **Fix:** none. Without the flag the request equals a `pwrite` at the end, and treating those as appends would concatenate independent writers. A synchronous request that may be the last must be saved.
- **Test:** `TestCallsThatTheKernelDoesNotReport/Uninspected*`, expected failures.
