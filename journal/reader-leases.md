# Telling a shard who reads a file

## Problem

Two wrong results had one cause: no shard knew which mounts had a file open.

- `sendfile`, `splice` and `copy_file_range` stopped early, for 0.5 to 60 s after another mount's append.
- A save within 5 s of its last write kept that write's mtime. An output that `make` had built from the old version in between
  then counted as up to date forever.

## What the kernel allows

Read in Debian's Linux 6.12 source.

| Function | Behaviour |
| --- | --- |
| `filemap_splice_read` | Returns at `i_size` before it reads a page, so FUSE sends no request |
| `fuse_splice_read` | Uses `copy_splice_read` for `FOPEN_DIRECT_IO`, which ignores `i_size`. That is a late fix, and readers would lose the page cache |
| `generic_copy_file_checks` | Clamps the length to `i_size` before it calls the file system, also with direct I/O |

So the mount cannot learn of these calls, and the size must reach its kernel before the appender's save returns.

## Options

| Option | Judgement |
| --- | --- |
| Poll faster | The window remains. 250 ms costs 2,500 mounts 10,000 reads a second per file |
| Report a size beyond the end | `fstat` and `SEEK_END` would be wrong, and the first short read lowers it again |
| Register each open with the shard | One more round trip per open, and a leased open has none |
| Notify every client that has read the state | Each appender of a shared log would wait for all the others. A manager's `stat` would make a BAM file newer than its index |
| **The state lease stands for the registration until it is recalled** | Chosen. Only the open of a file without a state lease costs a call |

The size is pushed after the commit, because the mount must store the real last byte. The mtime is decided before it, because
a second log entry would expose the wrong time first. The leader edits the command, so `Apply` is unchanged.

The time of the write exists for two cases: Samba compares `fstat` with a later `stat`, and an index is closed before its data
file. Neither involves a read of the old version, so the time stays unless there was one.

A short job may read and then let its leases expire before the commit. Extending them after each close would cost every job
calls. Its poll for recalls lasts 5 s longer anyway, so the leader asks every holder whose leases lasted beyond the write.

## Costs

- A wave of 150 jobs with remote managers on two mounts made 3,608 metadata reads before and 3,612 after, in one run each.
- A mount with an open reader extends its leases on that shard, whatever the number of files: twice a second, or once per
  6.3 s with long leases. By arithmetic, that is 400 calls a second for 2,500 mounts.
- An append with readers on other mounts waits for a recall, a read of the state and a read of one byte. A paused reader's mount
  delayed one append by 1.0 s, and the next three took 10 to 13 ms.

## A mount's own mutations

A mutation suspends the mount's state lease, so an open file first took a reader lease, in a serial call. That was one of the 12 round trips of `rsync` per
file. Once [appenders](bugs/append-offset-after-resize.md) counted as readers, each `>> log` paid it too, which only a profile of `BeginMutation` showed.
The mutation now says that the file is open, and the leader adds the reader key before it ends the state lease.

## What the simulator found

The scripted tests passed with all of these. The `readers` scenario found each within 500 seeds.

| Fault | Fix |
| --- | --- |
| A reader was not queried if its key was being recalled, or its own mutation had suspended it | Both count as possible readers |
| A commit succeeded if its term ended during the announcement | It fails, and the client's retry announces the logged result |
| Each retry of a commit waited a whole duration for a silent holder | Queries end 10 s after the write |

A new leader also kept a tentative mtime while inherited long leases lasted, although it cannot query their holders.

## What remains

A reader key lasts as long as a long lease, but a new leader delays the appends to a recent file for only one short duration.
So after a failover in a large cluster, a reader can go untold for up to 6 s. A tester's lead asked whether that gives a stale answer.
By reading, it affects only the calls of [copy-without-lease](bugs/copy-without-lease.md): a reader key decides just when a mount polls and reports reads,
and `read` and `fstat` need a state lease or a call. `resolveModifyTime` drops a tentative mtime until the inherited long leases have expired.
To close it, every append after such a failover would have to wait for their expiry.

A mount that is paused or cut off cannot be told, and an appender must not wait for it forever. A mount also requests no
reader lease from an overloaded shard, whose followers then serve the reads. Both cases fall back to polling.
[prompt-save-mtime](bugs/prompt-save-mtime.md) has their effect on the mtime.
