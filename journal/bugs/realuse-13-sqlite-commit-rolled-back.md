# A committed SQLite transaction was rolled back after its process exited

- **Found by** an independent model that ran real programs.
- **Symptom:** with `journal_mode=truncate` and an open cursor, a reader on another mount counted 0 rows after 1 commit. Until the exit it got "database is locked".
- **Cause:** the journal's `ftruncate` is the commit, and the end of the write lock saved only the database.
- **Fix:** an exit saves all written files before its locks end. Any unlock or downgrade by SQLite's writer also saves `NAME-journal`, after the database.
- **Cost:** one scan of the mount's open files per write transaction.
- **Test:** `TestSQLiteJournalIsSavedBeforeTheUnlock/CommitSurvivesExit` and `CommitWithOpenCursorIsVisible`.
