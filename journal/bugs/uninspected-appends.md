# Appends that the mount cannot inspect undo or split others (fixed on one mount)

- **Found by** a model that tested the caveats of the manual.
- **Symptom:** through AIO, a write with `RWF_APPEND` undid another mount's append. An 8 MiB append with `O_SYNC` can be split.
- **Cause:** `fuse_write_flags` sends only the flags of the open, and no request says whether it is the last of its call. The mount reads both from /proc, which fails for AIO, `io_uring` and callers that it cannot trace.
- **Fix:** a request that may not be the last keeps its mount's other appends and saves waiting until the kernel releases the inode lock, which it holds for the whole call. That needs no /proc.
- **Test:** `TestConcurrentAppendsWithoutInspection`, `TestCallsThatTheKernelDoesNotReport/Uninspected*`.

## Proof of impossibility

Two cases remain, for calls that /proc does not show.

- `fuse_write_flags` adds only `O_DSYNC` and `O_SYNC` to the flags of the open. So `RWF_APPEND` without `O_APPEND` sends exactly the request
  of a `pwrite` at the end. Treating those as appends would concatenate independent writers. It counts as that `pwrite`: its save gives
  `EIO` after another mount's append, and competes with other such writers on its own mount.
- `fuse_direct_io` sends one WRITE for a call of one full request, and the same WRITE first for a longer call. `fuse_direct_write_iter`
  sends no FSYNC. With `O_DSYNC` the mount must therefore save before it replies, and another mount can append before the next request.
  No byte is lost. Excluding that append would need a cluster-wide lock around every such call.

Checked against Linux's source by a second model.
