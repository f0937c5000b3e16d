# Popular paths and hot directories

## Problem

At full size, `hotdir` by directory rename took 6 to 7 s, and `peak --parts metadata` had a p99 of 1 to 5 s. `TestHotSpots` in `test/scale`
makes their metadata calls from 2,540 clients in one process. The figures here are from it, with 120 shards on 6 nodes of one 32-core machine.

## The directory rename

Each staged directory rename places an intent on the destination's link count. A read of that inode waited for the intents in turn, and slept
up to 32 ms for each one that was already resolved. The 7 s had nothing to do with long leases or the split. The first guess, that the
inode's list of intents is quadratic, was true but minor; a directory now has at most 64 staged mutations. With both changes, 3,048
renames took 1.2 s instead of 39.6 s on a loaded machine, and 0.4 to 0.7 s in six runs on an idle one.

## The top directory

The directory was too new for long leases and too large for a lease on its contents, so each client looked up each of 64 subdirectories.

| Option | Verdict |
| --- | --- |
| A stable period of seconds | A new leader would wait 7 s for nearly every inode |
| Push a shard's popular keys to every holder, as 0.3.0 did | Up to 25 kB per client and shard |
| **Log the hashes of popular path keys; a lookup of one brings its siblings** | Chosen. A create in such a directory recalls no long lease |
| Count a lease from its reply | Unsafe. Instead a waiting caller uses any lease that was valid after its start |
| Followers that grant leases | Not built: the leader would have to recall through them. A second miss goes to the leader |

With many holders, the size of the requested contents now grows linearly with the misses; 8 misses used to fetch 937 entries.
The changes were not measured separately. At 50,800 operations a second for 12 s, on an idle machine, in three alternating runs:

| | 3581683 | d967e85 |
| --- | --- | --- |
| Time | 16.9 s; two runs hit their limit of 55 s | 12.8, 12.0, 12.0 s |
| p50; p99 | 1,750; 9,002 ms | 2 to 3; 1,322, 728 and 547 ms |
| p99 of the first tenth | 1,469 ms | 52, 17, 16 ms |
| Lookups per operation, with those of followers | 1.30 | 0.74 to 0.75 |
| Reads of a directory's mode | 0.68 | 0.20 to 0.21 |
| Extensions; mutations | 0.13; 0.10 | 0.06 to 0.09; 0.10 |

A client makes only 240 operations, so most of those reads should be its first of a file or directory.
**The tail in mid-run is unexplained.** The nodes' mean call took 1 to 3 ms, which suggests the one process of the clients.

That load nearly saturates the machine. On later commits, and without the rename tests before it, all three runs at that rate collapsed. In the one that
finished, after 42 s, 99.9% of the lookups, stats and mutations took under 24 ms on their node. Page faults and the collector were wrong guesses.
A profile showed the clients' process in the retry loop of overdue calls. Those now sleep while their node answers others, but still poll a
silent one. A longer pause for that case halved its share of one profile, did not shorten the runs, and was dropped.

| Overload, with one core per node, before that last change | Offered, thousand/s | Achieved |
| --- | --- | --- |
| 6 nodes | 51; 102; 203 | 23; 16; 21 |
| 3 nodes | 12.7; 25; 51 | 11.8; 6.9; not finished within the run's limit |

[overload.md](overload.md) has the causes of that decline, and the figures after their removal.

## Extensions

One call extends a client's long leases on all shards. The node that receives it sends each other node one call per 250 ms for all its clients.
Readers of 12 directories on 12 shards made 0.178 calls per client and second, and the nodes 0.053. Short leases have no time for a relay,
and still take a call per shard while they are in use: three open files under a minute old added 3.0 extensions and 0.8 lookups.

| Changing a stable file or a popular directory with 2,538 readers | Time |
| --- | --- |
| All holders alive | 0.12 s; 1.2 to 2.0 s at a load average above 200 |
| One holder crashed | 7.0 s |
| The leader paused | 7.7 s |

The logs of one full-size cluster showed 19 moves of leaders for load in about four minutes. Each delays the changes of stable inodes by 7 s,
so a leader now lets its long leases expire before a planned transfer. Only a unit test covers that.

## Planted bugs

In 300 seeds of the scenario `leases`, a short wait for a popular key failed at seed 2, and a new leader that ignores the hashes at seed 195.
Three were not found: a suspension that drops the hashes, a recalled hash that leaves the log at once, and a long name under a short directory lease.
Unit tests catch all three, and the [audit](audit.md#planted-bugs) caught the first two on a running cluster.
