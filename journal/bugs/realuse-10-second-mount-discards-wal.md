# realuse-10: a query from a second mount destroyed commits in WAL mode

**Found by** an independent model that ran real programs.

**Symptom.** A `SELECT` that began shortly before the job closed the database left 1 of 10 rows.

**Cause.** SQLite repeats a refused lock, with the log already open. When it got the lock it recovered that old log, and deleted
the newer one.

**Fix.** A mount that locks the index moves its connections to the newest log and database, and saves the log before it unlocks.
It refuses a caller that would trust a saved index, and every caller after the mount's lock was lost.

**Cost.** Two lookups for the first connection of a mount.

**Test.** `TestDatabases/RefusedWALConnectionLaterSeesEachCommit`.
