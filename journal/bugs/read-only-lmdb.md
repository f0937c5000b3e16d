# read-only-lmdb: a read-only LMDB environment saw no later commit

**Found by** the developer who fixed realuse-14.

**Symptom.** A new transaction of an `MDB_RDONLY` environment lacked a key that its mount had committed after `mdb_env_open`.

**Cause.** The environment maps the data file through a read-only descriptor and never locks it, so it kept the version of its open.

**Fix.** The table in `applications` gives a read-only open of a data file the `CoherentView`, if the mount has claimed its lock file, or if
its name ends in `.mdb` or `.lmdb` and it has the magic number. Other opens pay two suffix comparisons. The reader then needs the lock file too,
or a writer would reuse the pages of its running transaction. On a mount without the claim that file becomes local: its working copy is never saved,
and package `locallocks` keeps its locks. A writer that joins it makes the claim, and checks that no other mount has committed.

**Tests.** `TestReadOnlyLMDBEnvironments`.

| Reader | Result |
| --- | --- |
| On the writer's mount | It sees each commit |
| On another mount | It keeps a whole version. While it lives, writers on its own mount get `ENOLCK` |
| Its data file has another name, and no writer runs on its mount | The open of the lock file identifies it, too late for sharing. Writers on its mount get `ENOLCK` after 2 s |
| The same with `MDB_NOLOCK`, or through a read-only mount or an overlay | It keeps a whole version; see the proof |

**Cost.** `cp` of such a data file shares the writer's pages too, so beside a writer on its mount it can mix commits, as on a local disk.
`mdb_copy` is right.

## What went wrong

- The first design let the reader claim the lock file. A long-lived reader then refused the writers of all other mounts, which had worked.
- Ranges shifted per mount would have kept the locks on the shard, but a training job puts two locks per process on one inode.
- A local lock file leaves the saved one outdated. LMDB answers a refused exclusive lock with a shared one, and trusts the file if it gets that.
  So the second lock now fails too (`RefusedLMDBWriterUsesNoOutdatedLockFile`). A killed mount could leave such a file before.

## Proof of impossibility

This concerns a reader that does not share the writer's kernel inode, and that the mount cannot identify: it is on another mount, or it
uses `MDB_NOLOCK` on a file of any name. The calls are from `strace` of LMDB 0.9.24.

1. The calls on the data file are `open(O_RDONLY)`, `fstatfs`, two `pread` and `mmap(PROT_READ, MAP_SHARED)`. A read transaction makes no system call.
2. Let program A be that reader, and let program B make the same calls to copy the file from its mapping. Both load the meta pages, a
   writer saves a commit, and both load them again: A for a new transaction, and B for the rest of its copy.
3. `fuse_file_mmap` sends no request, and `filemap_fault` sends at most a READ of whole pages. So the mount gets the same requests from
   both, and must give both one result.
4. The new bytes give B a mix of two versions. An error at the fault is `SIGBUS`, and kills B, which is promised the version of its open. An error for
   the writer would let any reader block a save. Only the old bytes remain, so A misses the commit.

The fix gives up B's promise for the files that it recognizes, on one mount. Recognizing all by content would put a block read into every open.
On another mount the new bytes would be wrong for A too: the writer cannot see its running transaction, and reuses its pages.

**Checked** by a second model against `fuse_file_mmap` of Linux 6.1 and 6.12. The proof holds: A and B need opposite results from the same requests.
It rests on B's promise. On the writer's mount, recognition by content could serve A, but only by giving up that promise for every LMDB file.
