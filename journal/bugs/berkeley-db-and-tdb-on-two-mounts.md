# Berkeley DB and TDB lost records on two mounts

**Found by** the project's own notes, which had it as a caveat.

**Symptom.** Records were lost, at times without a warning in the log.

**Cause.** Their processes share memory through mappings, and no lock covers the stores.

**Fix.** A mount locks `__db.001`, or a TDB database named `*.tdb`, until its last writable descriptor is closed. A second mount
gets `ENOLCK`.

**Cost.** A TDB database with another suffix, and a Berkeley DB file without an environment, are not recognized.

**Test.** `TestDatabases/MappedDatabasesExcludeASecondMount`.
