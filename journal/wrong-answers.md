# The wrong answers that 0.1.0 admitted

## Problem

The docs and journal of 0.1.0 listed cases in which the system gave a wrong answer, some seen and some only reasoned. Each test
below was seen to fail without its fix, except those of the long append, `chmod`, the quota and the full disk, which were written
with their fixes. A model wrote the tests and fixes, and nobody else has reviewed them.

## Fixed

| Wrong answer | Fix | Test |
| --- | --- | --- |
| A reopen through `/proc/self/fd` or a bind mount missed a save for 50 ms | The mount compares the caller's system call at LOOKUP and OPEN: [fuse-versions.md](fuse-versions.md) | `ReopenJustAfterLookupRevalidates` |
| An append of more than 16,383 extents was several versions | One commit attaches a draft; see below | `TestAppendedDraftFollowsTheNewestVersion` |
| ENOTEMPTY for a directory that was full only under another name | The coordinator checks that the entry did not change; see below | `TestDirectoryThatIsFullOnlyUnderAnotherNameIsRemoved` |
| A mutation that failed with `EIO` undid a later call of its client | The client cancels it; see below | `TestN1LaterCallsFollowTheCancellationOfAFailedMutation` |
| A rename left the ctime of an inode on another shard | The destination's shard advances it, or else the client does before returning | `TestRenameAdvancesChangeTimeOnAnyShard` |
| A scan of backup marks that outlasted its replica found none, so a sweep could delete a backup's blocks | The scan fails if its term has ended | `TestG2MarkScanThatOutlastsItsReplicaFails` |
| `fsck` reported a file that every scan met under two names | It confirms a finding against the inode's current ctime | `TestContinuouslyRenamedFileIsNotDamage` |
| `chmod` of a collected directory gave `ESTALE` | The mount changes its own record | `TestCollectedDirectoryKeepsItsAttributes` |
| A removed directory's quota stayed listed and in force | The list omits it, and the control leader deletes it within 10 s | `TestQuotaEndsWithItsDirectory` |
| An interrupted restore left empty files, which the next restore kept | New entries are built under a temporary name | `TestInterruptedRestoreCanBeRepeated` |
| `sync FILE` succeeded while the bytes that it could read were unsaved | It saves a local writer that only extends the file | `FsyncThroughReaderSavesWhatItShows` |
| `vulcan rm FILE/` removed the file; `put a/x b/x DIR` kept either; `ls` to a full disk exited with 0 | Errors | `TestTrailingSlashRequiresDirectory`, `TestPutAndGetRoundTripTree`, `TestListingToFullDiskFails` |

## Options

Only the chosen option of each was built, and none was timed.

**Long appends.** Publishing a draft only if the newest version is still its base starves behind a frequent appender. Shifting
every extent while the entry is applied has no bound. So a page reference now has a shift, and two lists are joined by writing
their roots.

**ENOTEMPTY.** An intent on the refused directory would be exact, but every failed `rmdir` of a hot directory would block its
creates. A version in the entry changes what old log entries replay to. The parent's ctime never rests in a hot parent. So each
replica counts entry changes in memory, and after a remote refusal the coordinator compares the count behind a ReadIndex. A change
is counted after its batch commits: counted before, it could be in the first count and yet invisible to the plan.

**Late mutations.** A deadline in the request would make safety depend on clocks. A Cancel under the same identity needs no new
state, because the stored result already admits only the first arrival. Waiting for it before calls to all shards would let one
dead shard stop the client, so only that shard and a rename's source directory wait. A client that cannot reach the shard cannot
cancel, so the effect can still follow the calls of other clients. That remains a documented limit.

**ctime.** The inode's shard as a further participant would add a prepare and a resolve. Touching the hinted inode in parallel
hides the latency, but changes ctime when the rename fails. Touching it in the background lets `tar` on another machine see ctime
change during a read. The client's sequential call costs one log entry, and only for an inode on the shard of neither directory.
The wave has no such rename.

## Wrong guesses

- The delayed read that [library-review.md](library-review.md) had listed as a risk was already refused by the shards, though
  without a test (now `TestN2ReadThatOutlastsItsReplicaFails`). The same pattern was unguarded in the backup service.
- A failed restore was thought to leave only an empty directory. It also left empty files. Removing them on failure is no fix:
  the removal enters the history, and the next restore brings back the empty file as the newest revision.
- The false `fsck` report was blamed on the ctime that a rename left unchanged. The link balance also dropped the ctime when the
  first of two names balanced it.

## Not fixed

| Behaviour | Why |
| --- | --- |
| A lock on a directory excludes on one mount only | `flock` and `lockf` of a directory sent no SETLK on Linux 7.3 |
| `..` and `getcwd` follow a remotely moved directory's old path | The kernel asks nothing. It would move the dentry if a lookup of the new path returned the same node, but only then, and that gave `ESTALE` in 1 to 3% of calls ([fuse-versions.md](fuse-versions.md)) |
| A read-only descriptor keeps its version when it takes a lock. A counter that is read through it and written through another loses updates, and a read-only SQLite connection stays at its open | F1: the descriptor may have read the old version, from a page cache that it shares with other readers |
| Bytes that are written to a mapping after `close` can be missing from an open just after the process exits (1 of 30 tries) | RELEASE is asynchronous, and saving at each writeback would publish parts. Since fixed for the same mount: [kernel-races.md](kernel-races.md) |

## Use as a user

One overloaded machine, two mounts, after most of the fixes:

| Check | Result |
| --- | --- |
| `fsx`, 90,000 operations in three runs | No error |
| pjdfstest | The 15 known failures on FIFO modes, and 3 in `mknod/00.t` while a `vulcan restore /` was recreating its files. That file passed alone |
| 53 shell, Python, git and SQLite habits against the local disk | 5 differ: three are in the last two rows above, and in two an unsaved writer meets a truncation or a reader, as `docs/user/posix.md` states |
| 26 odd names through `put`, `get`, `clone`, `rm`, `restore` and extended attributes | All intact. `--json` replaces invalid UTF-8 |
| 26 variants of a configuration file | 14 accepted, and 12 invalid ones refused with their cause |
| A 3 GiB disk under the whole cluster, filled | `close` gave `ENOSPC`, the earlier files were intact, and `gc run` recovered the space |
