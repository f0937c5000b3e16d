# resumes-6: a `unix-dotfile` transaction that spans a mount's restart unlocked without a save

- **Found by** an independent model that tested the fixes of resumed jobs.
- **Symptom:** with `synchronous=OFF`, `COMMIT` succeeds, but another mount does not see it. The connection's `close` then undoes that
  mount's commit.
- **Cause:** the lock's `rmdir` reaches the successor, and the stopping mount has the working copy.
- **Fix:** before the journal's `unlink` and the lock's `rmdir`, the successor calls `fsync` on the caller's descriptors of the database in
  the stopping mount, through `pidfd_getfd`. The first fix required a saved header, and so missed a database's first transaction (forks-3).
- **Limit:** that needs the permission to trace the caller, which Yama can deny to a mount of a user other than root.
- **Cost:** while a stopping mount writes any file, those two calls each scan `/proc/PID/fd`.
- **Test:** `TestUnsynchronizedDotLockTransactionAcrossARestart`.
  `TestUntraceableDotLockTransactionAcrossARestart` is an expected failure for the limit.

## Resolution in 0.6.0

The record of record-4 shows that the caller writes the database, without its descriptors. If the successor cannot call `fsync` on them, the
journal's `unlink` and the lock's `rmdir` give `EIO`. The commit then fails, also if SQLite has synchronized the database itself. The test asserts that.
