# read-only-lmdb: a read-only LMDB environment sees no later commit

**Found by** the developer who fixed realuse-14.

**Symptom.** A new transaction of an `MDB_RDONLY` environment lacks a key that was committed after `mdb_env_open`.

**Probable cause.** The environment maps the data file through a read-only descriptor and never locks it, so it keeps the version
of its open.

**State.** Open. No fix was attempted.

**Expected failure.** `TestDatabases/ReadOnlyLMDBEnvironmentKeepsItsCommits`.
