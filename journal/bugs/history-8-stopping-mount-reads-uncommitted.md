# history-8: SQLite read an uncommitted transaction on a stopping mount

**Found by** the model that led the project, with a tester's history recorder.

**Symptom.** After SIGTERM of the mount a commit failed. Another connection there read its row, which a second mount then rolled
back.

**Cause.** Paths into a stopping mount give `ENOTCONN`, and SQLite takes a failed `stat` of the journal for its absence.

**Fix.** A stopping mount looks for a hot journal itself, and then refuses the shared lock. Refusing all locks would have ended
every connection at each restart.

**Cost.** Such a connection gets "database is locked" until one on another mount, or on the successor, has rolled the journal
back.

**Test.** `TestStoppingMountReadsNoUncommittedTransaction`.
