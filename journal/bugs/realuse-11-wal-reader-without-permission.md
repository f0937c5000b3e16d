# realuse-11: a user without write permission missed commits in WAL mode

**Found by** an independent model that ran real programs.

**Symptom.** Each new connection counted 0 rows after 1, 2 and 3 commits.

**Cause.** It opens the index read-only, so it mapped the last saved version.

**Fix.** Locks through a read-only index are refused while a writer has it open. Otherwise SQLite reads the log itself, which the
lock moves to the newest version. A first version waited 250 ms for a queued close before each refusal; SQLite's 100 retries then
exceeded the script's timeout.

**Cost.** Such a query fails while a writer is connected, after SQLite has retried for about 10 s.

**Test.** `TestDatabases/WALReaderWithoutWritePermissionMissesNoCommit`.
