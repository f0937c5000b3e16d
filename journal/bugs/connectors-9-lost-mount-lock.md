# connectors-9: a mount kept using a database after it had lost its lock

**Found by** an independent model that tested clients and connectors.

**Symptom.** After a session expiry, new jobs on two mounts wrote one LMDB database, and 2 of 6 commits vanished.

**Cause.** The record of the lock that excludes other mounts had no session, and lasted while any process used the database.

**Fix.** It has the session. In a later one, database locks give `ENOLCK` until all earlier users have closed the file.

**Cost.** An idle user from before the expiry keeps new ones on its mount out.

**Test.** `TestLostLockAffectsOnlyItsHolder`.
