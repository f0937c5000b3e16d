# read-only-lmdb: a read-only LMDB environment sees no later commit

**Found by** the developer who fixed realuse-14.

**Symptom.** A new transaction of an `MDB_RDONLY` environment lacks a key that was committed after `mdb_env_open`.

**Cause.** The environment maps the data file through a read-only descriptor and never locks it, so it keeps the version
of its open.

**Why it stays open.** The brief requires that a reader never sees two versions mixed, and this reader expects its mapping to change.
A read transaction makes no system call, so there is no request at which the mapping could move between transactions. Moving it at each
save would need the lock file, which excludes readers on other mounts, and would still miss `MDB_NOSYNC` commits (realuse-14). It would
also move every other reader of that version, such as `cp`: they share one kernel inode, which the lookup selects before anything
identifies LMDB.

**Expected failure.** `TestDatabases/ReadOnlyLMDBEnvironmentKeepsItsCommits`.

**In a shared directory** the environment maps the writer's pages and uses the lock file, so it sees each commit:
`TestDatabases/ReadOnlyLMDBEnvironmentSeesEachCommitInASharedDirectory`.

## Proof of impossibility

This concerns an unmarked directory, and a mount that does not identify the program. The calls are from `strace` of LMDB 0.9.24.

1. With `MDB_RDONLY | MDB_NOLOCK`, the calls on the file are `open(O_RDONLY)`, `fstatfs`, two `pread` and `mmap(PROT_READ, MAP_SHARED)`.
   A read transaction makes no system call. Without `MDB_NOLOCK` the calls on the data file are the same.
2. Let program A be that reader, and let program B make the same calls to copy the file from its mapping. Both load the meta pages, a
   writer saves a commit, and both load them again: A for a new transaction, and B for the rest of its copy.
3. `fuse_file_mmap` sends no request, and `filemap_fault` sends at most a READ of whole pages. So the mount gets the same requests from
   both, and must give both one result.
4. The new bytes give B a mix of two versions. An error is `SIGBUS`, and kills B, which is promised the version of its open. Only the old
   bytes remain, so A misses the commit.

This needs no assumption about the writer's flags, which a second model had found missing from an earlier proof. No other model has checked it.

## What the proof does not cover

Without `MDB_NOLOCK` the reader then opens the lock file, by which `checkLMDBReader` identifies it. For that reader the bug is open by a
decision. None of these options was built:

| Option | Cost |
| --- | --- |
| Fail the open of the lock file with another error than `EROFS` | Every `mdb_stat`, and every job that reads a finished database, fails |
| Let readers and writers exclude each other | `mdb_stat` and `mdb_copy` fail beside a writer, or make it fail, although they get the right result today. At its open, a reader does not say whether it will begin a second transaction |
| Fail the reader's page faults after a commit | `SIGBUS` in a running transaction, and in every `cp` or mapping that shares the kernel inode |
| Replace the reader's pages at each commit | The open of the data file precedes that of the lock file, and fixes the inode. So each reader of a possible database needs its own inode and page cache. Commits with `MDB_WRITEMAP` and `MDB_NOSYNC` send no request, and are still missed |
