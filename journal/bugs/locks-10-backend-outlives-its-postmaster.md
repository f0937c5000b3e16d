# locks-10: a second PostgreSQL server started beside a killed postmaster's backend

**Found by** an independent model that tested the fixes of locks and databases.

**Symptom.** The old backend overwrote the new server's log, and the database no longer started.

**Cause.** The mount unlocked `postmaster.pid` when its creator exited.

**Fix.** It also waits for the later processes that have the postmaster's command name and working directory. Counting open handles, as
first proposed, would miss a backend that has none at that moment.

**Cost.** One scan of /proc when a postmaster exits.

**Test.** `TestDatabaseHandover/PostgresBackendOutlivesItsPostmaster`.
