# The wrong answers and hangs that 0.2.0 left in the mount

## Problem

The journal of 0.2.0 listed races that had only been reasoned. Each was reproduced, and 33 habits of pipelines, compared with a
local disk, found more. Every test below failed without its fix. Kernel facts are from the source of Linux 6.12. A model wrote the
tests and fixes, and another [reviewed](library-review.md) them. Times are from a shared, loaded machine.

## Fixed

| Fault | Fix | Test |
| --- | --- | --- |
| A page invalidation under `inode.mu` waited for a READ behind 256 RELEASE requests, and the mount hung | It follows the unlock, under a lock of the node that no background request takes | `TestBurstOfClosesOfAGrowingFileDoesNotDeadlock` |
| On the path for kernels before 6.6, two writes to one page under byte-range locks hung | Only one cached write at a time invalidates other nodes | `TestLockedWritesToOnePageDoNotDeadlock`, on an SQLite file, which takes the same path. No old kernel was run |
| A reopen after a failed open with the same registers was stale | The path is compared too | `ReopenAfterIdenticalFailedOpenRevalidates` |
| The loser of a `RENAME_NOREPLACE` got the kernel's `EEXIST` | If the source is in doubt, the destination is reported absent and the shards decide | `LoserOfExclusiveRenameFindsNoSource` |
| An open just after `munmap` missed the mapped writes | LOOKUP waits for the RELEASE | `OpenAfterUnmapSeesMappedWrites` |
| `RWF_APPEND` undid other appends, because `fuse_write_flags` drops it | The first write after a save inspects the call | `AppendFlagsOfOneWrite` |
| A reader's first read after a lock missed appended bytes | The lock extends the node | `LockShowsAppendsToAReader` |
| An append that was saved after another's stayed at its old offset in a mapping, followed by zeros | The save invalidates the pages | `AppenderReadsItsBytesWhereTheyWereSaved` |
| A read-only SQLite connection in WAL mode mixed transactions after a checkpoint | Checkpoints are refused while it is open | `ReadOnlySQLiteWALConnectionMixesNoTransactions` |
| LMDB lost transactions even in one process, because it writes one file through two opens | Its files share a writer node, like SQLite's log | `LMDBOnOneMountOnly` |
| Found later, on 2 cores: the wait for a RELEASE, and the check of SQLite's readers, used a handle after its RELEASE. The mount crashed, or could save half of the next writer's file | A request checks that another handle is still open | `TestF3ReleasedHandleSavesNothing`, `TestReleasedHandleIsNoStaleSQLiteReader` |
| Go API: a downgrade did not save, and two upgrades deadlocked | As in the mount | `TestF6DowngradeSaves`, `TestF6TwoUpgradesDoNotDeadlock` |
| Go API: `CopyRange` within a file accepted overlaps, and its loop copied its own output | `EINVAL`, and no loop | `TestCopyRangeWithinOneFile` |

| Change | Before | After |
| --- | --- | --- |
| `/proc/TID/syscall` stays open; one inspection, now with the path | 7.5; 7.5; 8.0 µs | 5.1; 5.4; 5.7 µs |
| Page cache for large SQLite databases; `integrity_check` of 13 MB (0.4 s on the local disk) | 29.4 s, one run | 1.10; 0.95; 0.98 s |
| All changes of the mount before LMDB's; wave, jobs per second, alternately | 161; 188; 199 | 150; 196; 195 |

Recording each LOOKUP for the rename check takes 0.2 µs. Without that record, the paths alone could take a source for the
destination, and give a false `ENOENT`.

## Wrong guesses

- Bursts of up to 4,000 closes did not hang the mount. They drain before GETATTR has its answer. The test needs a `flock` on each
  descriptor, and uses `POSIX_FADV_WILLNEED` to be sure of a background READ.
- A rename across shards seemed to give `EEXIST` without checking its source. A test showed that the coordinator checks it.
- The first fix for cached writes left all invalidation to the next lock. SQLite's readers use a checkpoint's pages before that.

## Not fixed

| Behaviour | Why |
| --- | --- |
| A read-only descriptor keeps a rewritten version when it takes a lock | F1 forbids the move. An exception for descriptors that have not read would work only sometimes: `fuse_cache_read_iter` sends no request for pages that another reader has cached. Failing the lock would break `flock FILE COMMAND` where the command rewrites the file |
| An LMDB database with `MDB_NOSUBDIR` and an unusual name loses transactions | The name is the only signal before the file has a header. Every `-lock` suffix would confine ordinary lock files to one mount. [Fixed later](real-use.md) |
| Another mount can miss mapped writes just after the process exits | `fuse_vma_close` sends only WRITEs, which look like periodic writeback, and `fuse_file_put` does not wait for RELEASE. [Mostly fixed later](real-use.md) |
| Two opens with equal registers and equal paths count as one for 50 ms | A call has no identity. The first must fail in the kernel after its LOOKUP, and the same path must then lead to a bind mount or descriptor of that file |
| Small reads of other read-write descriptors cost a request each | By the source, a cached read checks the size only at the end of the file, so a base version that shrinks could show zeros. Kernels before 6.6 need the cache for `mmap`, and have that risk. It was not reproduced |
