# `syncfs` returns 0 and saves nothing (open)

- **Found by** a model that tested the caveats of the manual.
- **Symptom:** another mount reads 0 of 4,096 bytes after the call.
- **Cause:** `fuse_sync_fs` returns 0 without a request unless `fc->sync_fs` is set. Published kernel source sets it for virtiofs, for `fuseblk`, and, from protocol 7.47 on, for a privileged server that asks with `FUSE_HAS_SYNCFS`.
- **Fix:** none. The INIT request of Linux 7.3 has protocol 7.46, so the flag could not be tested. `fuseblk` needs root and a block device for each mount, and was not tried. A handler must also tell `syncfs` from another user's `sync`, which would publish every unfinished file.
- **Test:** `TestCallsThatTheKernelDoesNotReport/SyncfsSaves`, an expected failure.
