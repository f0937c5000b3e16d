# A `unix-dotfile` `COMMIT` succeeds although its save has failed (partly open)

- **Found by** an independent model that tested recent fixes of the mount.
- **Symptom.** With `synchronous=OFF`, the storage disks filled during a commit. `COMMIT` succeeded, and the row was absent.
- **Cause.** The save ran in the lock's `rmdir`, whose error SQLite ignores.
- **Fix.** The `unlink` of the rollback journal saves the database first, and fails with that save. So do its truncation in the mode
  `TRUNCATE`, and the write that clears its header in `PERSIST`.
- **Cost.** One more read of the file's state per transaction.
- **Open.** With `MEMORY` and `OFF`, no call lies between the last write and the `rmdir`, and saving
  each write would publish half a transaction. So no call can report the failure.
- **Tests.** `TestDotLockCommitReportsAFailedSave`. `TestDotLockCommitWithoutJournalFileReportsAFailedSave` is an expected failure.
