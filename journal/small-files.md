# Serial round trips of small files

## Problem

One caller's `tar x`, `cp -r`, `rsync`, `rm -r` and conda install were to be twice as fast as in 0.5.0, at round trips of 0.2 and 2 ms.
`scripts/measure-small-files` runs them behind `delaylink`. `strace -T` at a round trip of 10 ms gave the counts.

## Round trips per file

A mutation takes two, one to the leader and one from there to a follower. A put or a read takes one.

| Tool | 0.5.0 | Now | What remains |
| --- | --: | --: | --- |
| `tar x` as root | 7 | 6 | Create, chmod with the put beside it, commit |
| `cp -r`, or `tar x` as another user | 5 | 5 | Create, put, commit |
| `rsync -a` | 14 | 11 | Create, put, commit, utimes, chmod, rename |
| `rm -r` | 2 | 2 | Unlink |
| `rm -r` in a large directory | 3 | 2 | Unlink |
| micromamba, unpacking | 8 | 6 | As `tar x` |

**So the target is missed, and no change of the client can meet it.** Each remaining mutation must be visible or durable when its call returns.

| Change | Its own gain |
| --- | --- |
| A save checks the copies of blocks under 1 s old beside its commit, and returns after both | One round trip of `tar x` and conda, and by reading of `cp` within a mount |
| A redundant chmod of a new, unwritten file joins its first save. Without a write, `close` advances the `ctime` | One mutation of six per file of `rsync` |
| A mutation renews the lease on its directory's state, if the client has called `stat` on that. A `mkdir` leases the new state | `micromamba create perl`, 2,315 entries: 4,574 reads became 2,709 |
| The lookup of a contended name on another shard takes the reader lease | By reading, the 1.3 such calls per publication of `bench publish` |

The directory's state is not renewed after a link across shards, whose intent is still pending. That leaves one read per file in conda's second phase.

Milliseconds per file. Each pair is one run of both builds together on four cores of a busy machine, so it only confirms the counts.

| | `tar x` | `cp -r` | `rsync` | `rm -r` |
| --- | --: | --: | --: | --: |
| 0.5.0 at 2 ms | 23.5 | 14.1 | 39.1 | 5.6 |
| Now | 18.7 | 13.9 | 33.1 | 5.5 |
| 0.5.0 at 0.2 ms | 11.0 | 7.0 | 17.6 | 1.9 |
| Now | 8.9 | 6.5 | 15.2 | 2.3 |

With the [reader lease in the mutation](reader-leases.md#a-mounts-own-mutations), another such pair gave `rsync` 35.2 ms against 43.9 at 2 ms, and 11.4 against 13.4 at 0.2 ms.

The slower `rm -r` did not recur: in two pairs of about 2,000 calls, the median unlink took 1.67 and 2.02 ms, against 1.81 and 2.15 in 0.5.0.

`cp -al` looked a quarter slower at 2 ms. In four later pairs it took 8.3 to 8.8 ms against 8.4 to 9.3, so its tree had probably been placed on another shard.

## Not built

| Design | Gain at 2 ms, by count | Why not |
| --- | --- | --- |
| A real chmod joins the save | `tar x` as root: 1 of 6 | Another machine would see the old mode after the call, and a crash would lose it |
| A follower answers the client, once it and the leader have the entry | A quarter of each mutation | The leases, the quota grant and the notices to readers come from the leader after its commit. It also changes Raft's commit rule and the read index |
| The client sends each mutation to all replicas as witnesses, as in CURP | Half of each mutation | The only design near the target. It needs speculative results with stable inode numbers and times, a durable witness log, and a replay by each new leader. An emulation of its latency alone gave 1.6 to 1.9 times |
| The commit runs beside the put | 1 of 5 | A version would name a block that no node has yet |

The 27 mutations of a wave job are all of the required kind: 9 saves, and creates, unlinks and renames. Its lookups are each a first access to a name
that another mount has made, or a poll for `.exitcode`. `bench publish` is bound by the kernel's directory locks, under which a mount makes one create
and one rename across shards per publication, [five round trips](metadata-round-trips.md#the-bound-of-publish).

## Large directories

No lease covers more than 1,024 names, so each LOOKUP was a read. Package `statahead` predicts the names, and one lookup leases 256 of them with their states.

The leader could have offered the following names by itself. That would serve only `ls -l`: `fts`, and so `du`, `find` and `rm`, sorts each batch of
over 10,000 entries by inode number. The client therefore follows both orders.

20,000 entries, with both builds running together on four cores of a busy machine:

| | Lookups at the shards | The mount's CPU per entry, µs |
| --- | --: | --: |
| `ls -l`, before and after | 20,047 and 147 | 629 and 268 |
| `du` | 20,034 and 136 | 507 and 74 |
| `rm -r` | 20,057 and 711 | 828 and 604 |

`ls -l DIRECTORY` makes four LOOKUP requests and one GETXATTR per entry. For 50,000 entries it reached 5,535 a second on those cores.

## Many appenders

1,000 clients that appended to one file made 36 to 59 block gets per append. The first guess was that all appenders with one base version merge its
tail, so that the shard should nominate one. But each append makes one version, so only one in eight merges anyway. The cause is the lag: a merge is
committed 1,000 versions after its base, and each merger until then reads the same extents.

An appender now merges a tail of n > 48 extents with the probability 8/n. That needs no call and no state, and works for clients that append once. The same run
made 0.3 gets per append. **Cost:** after a burst, the tail can keep a few times as many extents as there were appenders, until later appends merge it.

## Tiny writes and many locks

A write of 7 bytes is one FUSE request, because the kernel's writeback cache would merge writers. For a user other than root, 46% of its CPU time was the
read of `/proc/TID/status`, and 7% that of `/proc/loadavg`, which orders the write against forks. The write itself took 3%.

With 8,000 locks on the machine, another mount's open, lock and close cost 2.2 ms of CPU time, and 2.6 ms without them, so nothing was changed.
