# Round trips of a single caller

**Problem.** Over a network, `tar x`, `rm -r` and `du` were behind the best peer. These are the serial round trips, from the mount's counters
for 315 files in 18 directories. A mutation takes two: one to the leader, and one from there to a follower.

| Tool | Before | Now | Why |
| --- | --- | --- | --- |
| `tar x` as root, per file | Create 2; chmod 2, with the put in parallel; commit 2 | The same | Permissions change before their call returns. A commit at the chmod would save one round trip, but publish a file that is not closed |
| `rm -r` or `cp -al`, per file | One mutation | The same | Links and unlinks are linearizable, so each is logged before it returns |
| `du`, per directory | Three reads: its state, its listing, and the states of its files | One read, ahead of the walk | 55 reads became 27 |
| `grep -r` or an import, per small file | One get, after a read if the inode is on another shard or has changed | Both ahead of the reader, from its third file in a directory | |
| `ls -l`, per such inode | One read | Likewise | |

Every prefetch only fills the lease cache or the block cache, so a wrong guess is never stale. Each use allows four further prefetches,
which bounds the waste. **Costs:** `find` now leases the contents of directories with up to 256 entries instead of 16, and a writer
on another mount must recall those leases. A program that reads two small files of a listed directory fetches up to four more.

**Failure.** The first prefetch of siblings used only leased states. It worked in a new tree, and did nothing once `cp -al` had
recalled them, nor would it in a conda environment.

## Measurements

Mounts of both builds on one cluster of [separate machines](request-loop.md), with 300 modules. Times are in ms, as the median and range of four
alternating runs. The new build also has the request loop, and reads of one round trip instead of two, so no row shows a prefetch alone.

| | Before | After |
| --- | --: | --: |
| `du` | 238 (204-361) | 86 (74-226) |
| `ls -lR` after it | 303 (276-339) | 145 (119-402) |
| `ls -lR` once the states were recalled | 1,896 (1,810-2,659) | 450 (418-612) |
| `grep -r`, likewise | 2,938 (2,564-3,433) | 587 (526-723) |
| Cold import | 1,067 (1,031-1,325) | 669 (582-1,380) |
| Warm import | 489 (428-613) | 400 (342-904) |
| 10,000 writes of 4 KiB | 1,767 (1,092-2,402) | 1,052 (943-1,842) |
| 10,000 reads of 4 KiB through `O_RDWR` | 1,021 (771-1,853) | 376 (308-436) |
| `tar x` | 6,617 (6,510-10,044) | 8,362 (7,804-9,977) |
| `cp -al` | 4,097 (3,068-6,309) | 4,995 (3,985-6,902) |
| `rm -r` | 3,998 (3,179-4,547) | 4,032 (3,667-4,591) |

`tar x` looked slower, but each run has other shards, and six earlier pairs gave 6,321 and 5,948. With the builds alternating every 10 files
under one directory, `tar`'s calls took 23.0 ms per file before and 22.8 after, and an unlink 8.0 and 7.7, as means of 8 machines.
