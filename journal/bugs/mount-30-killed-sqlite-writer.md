# Another mount kept half of a killed SQLite writer's transaction

- **Found by** an independent model that tested the mount.
- **Symptom:** with `synchronous=OFF` and SIGKILL before the commit, 2,076 of 3,800 rows kept the uncommitted value.
- **Cause:** the exit saved and unlocked the database before it saved the journal.
- **Fix:** an exiting process's locks end after all its saves, as for `documented-1-exit-unlocks-before-save.md`.
- **Test:** `TestSQLiteJournalIsSavedBeforeTheUnlock/KilledTransactionIsRolledBack`.
