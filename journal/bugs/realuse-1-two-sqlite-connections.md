# realuse-1: two SQLite connections of one process corrupted the database

**Found by** an independent model that ran real programs.

**Symptom.** A thread pool in rollback-journal mode lost committed rows, and got "database disk image is malformed".

**Cause.** SQLite makes no call for a lock that its process already holds, so the second descriptor kept an old version.

**Fix.** A process's `fcntl` lock extends to its writable descriptors, including those that it opens later. A lock in SQLite's
bytes also extends to its read-only connections, which `O_NOFOLLOW` distinguishes from plain readers.

**Cost.** The mount inspects each `fcntl` lock call. With an SQLite release that omits `O_NOFOLLOW`, the process's plain readers
of the database move too.

**Test.** `TestDatabases/SecondSQLiteConnectionSeesEachCommit`, `TestDatabases/SQLiteLockMovesNoPlainReader`.
