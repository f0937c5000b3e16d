# documented-3: two mounts can both lock one directory (open)

**Found by** an independent model that tested the manual's caveats.

**Symptom.** `flock(LOCK_EX)` on a directory succeeds on two mounts at once.

**Cause.** `fuse_dir_operations` in Linux's `fs/fuse/dir.c` has neither `flock` nor `lock`, whatever the mount's options. The
kernel keeps such a lock itself and sends no request.

**Attempts.** The mount can neither forward nor refuse a call that it never sees. It could cause an error only by holding a
conflicting lock on every open directory. That would block waiting callers forever, and break locks on one mount, which work.

**Test.** `TestOpenLockBugs/DirectoryLockExcludesAnotherMount`, expected to fail.
