# Berkeley DB and TDB lost records on two mounts

**Found by** the project's own notes, which had it as a caveat.

**Symptom.** With one writer on each of two mounts, 0.4.0 lost 7 of 30 TDB records and 5 of 10 of Berkeley DB. No call failed.

**Cause.** Their processes share memory through mappings, and no lock covers the stores.

**Fix.** A mount locks `__db.001`, or a file with TDB's magic number, until its last writable descriptor is closed. On a second
mount TDB gets `ENOLCK`, and Berkeley DB's open waits. The same runs then lost nothing.

Two attempts failed with the real `db_load`. After `ENOLCK` it wrote without an environment, and still lost records. With a wait
but no move to the newest version, it used a stale region and reported corruption.

**Cost.** The first one-byte lock after an open reads the file's header.
A Berkeley DB user waits for as long as another mount has the environment open.

**Tests.** `TestDatabases/TDBDatabaseExcludesASecondMount`, `TestDatabases/BerkeleyEnvironmentWaitsForAnotherMount`.
