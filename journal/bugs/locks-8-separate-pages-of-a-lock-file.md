# locks-8: two LMDB writers of one mount mapped separate pages of the lock file

**Found by** an independent model that tested the fixes of locks and databases.

**Symptom.** After a database passed from one mount to another, 20 of 40 commits vanished, or both writers hung.

**Cause.** One writer opened `lock.mdb` before the other mount's last save, and one after it. They got different views, so the mutex in
that file excluded nobody. SQLite's index, TDB and Berkeley DB used the same code.

**Fix.** A new open gets the view of the database's present users, or a view of its lock file or index that nobody has read yet. A lock
through any other view gives `ESTALE`.

**Cost.** An open during a handover can fail: 2 opens did in 30 runs of 2 s on two mounts. SQLite opens its index again by itself.

**Tests.** `TestDatabaseHandover/UsersAroundARemoteSaveShareMemory` and `UserWithSeparatePagesIsRefused`.
