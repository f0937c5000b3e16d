# locks-1: a restart split an SQLite connection between two mount processes

**Found by** an independent model that tested the fixes of locks and databases.

**Symptom.** A WAL connection that was opened before a graceful restart and first used after it lost its committed rows.

**Cause.** SQLite opens the log and the index by path at the first statement. The successor locked the index, while checkpoints went
into the stopping mount's working copy of the database.

**Fix.** The open of an index fails if the process has the database open through a replaced mount; so does that of `data.mdb` after
`lock.mdb`. For a caller that is not visible in /proc, the first lock of the index fails unless it has locked the database on this
mount. That check alone would admit a process with one old and one new connection.

**Cost.** Until it closes the old connection, the process cannot use a new one either. Each connection makes two more lookups, and causes
one scan of `/proc/PID/fd`.

**Test.** `TestDatabaseIsNotSplitBetweenAMountAndItsSuccessor`.
