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

This concerns an unmarked directory, and a mount that does not identify the program.

1. With `MDB_RDONLY`, LMDB's first call on the environment is `open("data.mdb", O_RDONLY)`. The requests equal those of `cat`.
2. The reply fixes the inode: `do_dentry_open` sets `f_mapping`, and `fuse_file_mmap` sends no request. So all such opens of a version
   either share the writer's pages or do not.
3. If they do, `cat` mixes two versions, which the guarantee of whole versions forbids.
4. If they do not, the mount must replace the reader's pages. That is possible only if each plain reader of any file that may be an LMDB
   database has its own inode, so that a machine's jobs no longer share the page cache of a reference file. And with `MDB_WRITEMAP` and
   `MDB_NOSYNC` neither the commit nor the read transaction makes a system call, so no request marks the time for it.

A second model found that this proves impossibility only for `MDB_WRITEMAP` with `MDB_NOSYNC`. Otherwise it shows a cost.
