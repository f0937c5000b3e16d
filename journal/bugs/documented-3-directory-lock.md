# documented-3: two mounts can both lock one directory (open)

**Found by** an independent model that tested the manual's caveats.

**Symptom.** `flock(LOCK_EX)` on a directory succeeds on two mounts at once.

**Cause.** `fuse_dir_operations` in Linux's `fs/fuse/dir.c` has neither `flock` nor `lock`, whatever the mount's options. The
kernel keeps such a lock itself and sends no request.

**Attempts.** The mount can neither forward nor refuse a call that it never sees. It could cause an error only by holding a
conflicting lock on every open directory. That would block waiting callers forever, and break locks on one mount, which work.

**Test.** `TestLockExclusion/DirectoryLockExcludesAnotherMount`, expected to fail.

## Proof of impossibility

`sys_flock` in `fs/locks.c` calls `f_op->flock` if it exists, and `locks_lock_file_wait` otherwise. `vfs_lock_file` does the same with
`f_op->lock`. `fuse_dir_operations` has neither method. A FIFO gets `pipefifo_fops` from `init_special_inode`, which has neither too.
So the call succeeds without a request, even while the mount is paused. Its only earlier requests are those of any `opendir`, which must
succeed on all mounts at once. Polling `/proc/locks` finds the lock only after its holder has entered the critical section.

Checked against Linux's source by a second model.
