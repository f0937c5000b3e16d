# `syncfs` returns 0 and saves nothing before FUSE protocol 7.47

- **Found by** a model that tested the caveats of the manual.
- **Symptom:** another mount reads 0 of 4,096 bytes after the call.
- **Cause:** `fuse_sync_fs` returns 0 without a request unless `fc->sync_fs` is set. Published kernel source sets it for virtiofs, for `fuseblk`, and, from protocol 7.47 on, for a privileged server that asks with `FUSE_HAS_SYNCFS`.
- **Fix:** the mount asks for that flag, and SYNCFS saves the files that the caller or its ancestors have opened. No kernel with the flag could be run, so only the saving is tested. The INIT request of Linux 7.3 has protocol 7.46 and the flags `0x5fd73fffffb`, without that bit. The flag is bit 44. We first took bit 43 from an early patch; that bit is `FUSE_HAS_IO_URING_BUFPOOL`.
- **`fuseblk` was tried** with a minimal server on a loop device. `syncfs` sent SYNCFS with the caller's process id, waited for the reply and returned its error. So that route can work. It was not built into the mount, for these reasons:
  - It needs real root and a loop device per mount, which users' mounts and most containers lack.
  - The type becomes `fuseblk.vulcan`, which the commands and the mount helper of 0.4.0 do not recognize.
  - The last unmount, even a lazy one, waited for the reply to DESTROY. By the kernel's source, every `sync` on the machine would wait for a paused mount too.
  - A handler could save only the caller's own files: another user's `sync` must not publish every unfinished one.
- **Test:** `TestCallsThatTheKernelDoesNotReport/SyncfsSaves`, an expected failure, and `TestSyncSavesOnlyTheFilesOfTheCallerAndItsAncestors`.

## Proof of impossibility

This covers kernels that send no SYNCFS to `fuseblk` either, such as 6.1 and 6.12, and mounts without `CAP_SYS_ADMIN`. `sync_filesystem`
reaches a file system in three ways:

- `fuse_sync_fs` returns 0, because only `virtio_fs_get_tree` sets `fc->sync_fs` there.
- `fuse_write_inode` sends a request for a dirty inode. `fuse_iget` sets `S_NOCMTIME` unless the connection has the writeback cache. With that
  cache, `fuse_get_cache_mask` makes the kernel ignore the sizes that the mount reports, so it would miss other mounts' saves.
- `fuse_writepages` sends dirty pages, so the mount could keep one dirty as a signal. But `fuse_writepages_fill` ends the page's writeback once it has
  copied it, so `wait_sb_inodes` does not wait for the reply. An error in that reply comes too late as well.

The proof does not cover root's mounts on kernels that send SYNCFS to `fuseblk` but lack `FUSE_HAS_SYNCFS`, such as 7.3.

Checked against Linux's source by a second model.
