# locks-7: a writable LMDB open gave EROFS beside another process's reader

**Found by** an independent model that tested the fixes of locks and databases.

**Symptom.** A thread with an `MDB_RDONLY | MDB_NOLOCK` environment could not open a writable one while any other process had the
data file open.

**Cause.** The fix of realuse-14 took a reader for an earlier environment only if it was the file's only handle on the mount.

**Fix.** The mount compares the process's own descriptors with its mappings. An environment that is being opened has no mapping yet.

**Cost.** One scan of `/proc/PID/fd` for such an open.

**Test.** `TestLockScope/LMDBWriterOpensBesideReadersWithoutLocks`.
