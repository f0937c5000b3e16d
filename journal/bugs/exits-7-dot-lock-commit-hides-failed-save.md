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

## Proof of impossibility

1. With `synchronous=OFF` and no journal file, a commit's calls are its `pwrite` calls and the `rmdir` of the lock. SQLite's `dotlockUnlock`
   makes no call for the downgrade to a shared lock, and the test shows that an error of the `rmdir` does not reach `COMMIT`.
2. So only a `pwrite` can report the failure, and it would have to include the save.
3. `fuse_send_write_pages` and `fuse_send_write` pass an offset, bytes and the open's flags. Nothing marks a transaction's last write: the
   writes of one transaction can be a prefix of those of another.
4. The mount would therefore have to save every write. A failure after the first then leaves half a transaction in the saved version, with
   no journal to undo it. That trades a lost commit, for which the program has waived durability, for a corrupt database.

A second model checked the proof against `dotlockUnlock` and with `strace` of SQLite 3.40.1. In both modes the `rmdir` directly follows the
last `pwrite`, and on a local disk `COMMIT` succeeded after that `rmdir` gave `ENOTEMPTY`. The proof holds for an error result. It omits that
the `rmdir` could block until the save succeeds, which reports nothing, and never ends after a permanent failure. Reserving space in each
`pwrite` would cover full disks, but not an outage that begins after the last one.
