# realuse-14: a read-only LMDB environment lost an earlier commit

**Found by** an independent model that ran real programs.

**Symptom.** After a later commit, a reader no longer found a key that it had read.

**Cause.** The reader keeps its version of the data file, but chose a meta page by the parity of the newest transaction in the
shared lock file.

**Fix.** Its open of the lock file gives `EROFS`, after which LMDB's `mdb_env_setup_locks` omits that file. The reader then uses
the newest meta page of its version. Sharing the writer's pages is not possible, because the lookup cannot distinguish LMDB from
`cp`. Refusing the lock would have broken every `mdb_stat`.

**Cost.** The reader still sees no commit after its open. A thread that has the data file open read-only can get `EROFS` for a
writable environment.

[read-only-lmdb](read-only-lmdb.md) has since limited this to readers that cannot share a writer's pages.

**Test.** `TestReadOnlyLMDBEnvironments/LMDBReaderOnAnotherMountKeepsItsVersion`.
