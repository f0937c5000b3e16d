# Round trips of metadata calls over a network

## Problem

On 3 + 6 + 8 separate machines a wave job makes 27 mutations and 13 reads, mostly in sequence. They took 10 to 12 ms and 8.5 to 10 ms,
where two plain TCP round trips take 6.3. `publish` ran at 0.76 times MooseFS.

## Method

A throw-away build timed each stage, and all processes switched variants together every second, 4 to 20 times each within one run.
The machines have 4 virtual cores, and their traffic passes through tunnels that use those cores. Identical variants differed by up to 4% in
latency, and identical runs of `publish` gave 159 to 233 a second. So compare only within a row or table. A wave job lasts about as long
as a variant, which blurs differences in its rate.

## Where the time went

| Mean, ms, at 1214014 | Read | Mutation |
| --- | --: | --: |
| Client to leader and back. An empty call took 3.3; the rest is probably the busy client's wait for a core | 4.3 | 4.1 |
| Round trip to a follower; for a mutation, to the faster one, with its log append of 0.4 | 3.4 | 3.5 |
| Waiting for a read round, and waking the handler | 0.7 | 0.2 |
| Waking the applier, and applying | 0.04 | 0.7 |
| Recalls: 4.2 per job, of 5.2 ms | | 0.8 |
| Prepare calls, and the handler's own work | 0.1 | 0.4 |
| **Total** | **8.6** | **9.8** |

The servers add 1 ms to their round trips. The leader already sends before it writes, and no limit on appends in flight is reached.

## Kept

| Change | Measure | Without | With |
| --- | --- | --: | --: |
| The client asks followers for their terms while it calls the leader | Wave: read, ms, two runs | 12.9; 10.9 | 8.1; 6.4 |
| It prefers the fastest followers | The same, with 3 replicas. Five were not measured | 6.4 | 6.3 |
| The first unlink in a directory also recalls that directory's name | Wave: `rmdir` on the server over a commit, in different runs | 2.0 | 1.0 |
| A leader that is short of CPU sends entries at once only to a majority | 3 replicas: envelopes per mutation; machine CPU, ms | 2.8; 2.03 | 1.9; 1.92 |
| | 5 replicas | 7.3; 3.50 | 5.0; 3.12 |
| | 5 replicas: mutations in the same time | 71,400 | 75,200 |
| Readers of a replaced name wait neither for its old inode's intent nor for a second confirmation | `publish`: read, ms | 7.2 | 4.6 |
| The next rename onto a name starts before the `Decide` entry, on a signal instead of a poll | `publish`: wait in that queue, ms | 4.6 | 2.0 |
| After `EEXIST`, a mount reads the next exclusive name instead of logging a create | `publish`: creates per publication, in different runs | 1.7 | 1.3 |
| It makes that read before the directory's lock | `publish`, per second | 288 | 265, within the noise |

A client's confirmation needs as many messages as the leader's, unless reads share a round. So above 4,096 reads a second the leader tells its
clients to leave it to the leader. Sending to a majority loses the hedge against one slow sync, and a failed follower then delays commits by up to 50 ms.
It therefore starts only when the process uses a fifth of its processors. [commit-packets.md](commit-packets.md) has the later way to choose that majority.

## Together

The client's confirmation and the majority, switched every 4 s in one wave, gave 4.7% more mutations in the same time. Reads fell from 13.4 to 7.4 ms.
Whole runs do not resolve that. These three alternating pairs also differ by unrelated commits:

| | 1214014 | 72a2c42 |
| --- | --- | --- |
| Wave, thousand jobs/h (mid-run) | 393 (483), 387 (541), 422 (506) | 377 (478), 410 (485), 397 (507) |
| Its `open`, `stat`, `readdir`, `mkdir` and `rmdir`; its other calls, ms per job | 298; 709 | 262; 743 |
| `publish`, per second | 243, 256, 252 | 353, 337, 399 |

On one idle 32-core machine, `bench metadata` ran its part `mixed` at 127, 144 and 123 thousand a second on 4a399d7, and at 134, 119 and 132 on 72a2c42.
Its creates in 256 directories fell from 49.7, 51.0 and 48.7 thousand to 47.9, 46.4 and 46.6. The cause was not isolated.
## Tried without a gain

| Variant | Mutation, ms, without and with |
| --- | --- |
| Reno instead of BBR for small messages, on separate connections, chosen before the handshake so that nothing paces them. An unprivileged process could not choose CUBIC | 11.2; 11.4 |
| Reno on all sockets | 9.8; 9.8 |
| Timer slack of 10 µs | 10.3; 10.2 |
| No limit on read rounds, and queries to both followers. Lookups fell from 9.1 to 8.1 ms, which the client's confirmation supersedes | 10.3; 10.5 |
| `GOMAXPROCS` 8 | 10.3; 10.4 |
| `GOMAXPROCS` 2 | 11.2; 15.7 |
| No garbage collection on the metadata nodes | 11.2; 11.4 |
| Delayed TCP acknowledgements on Raft's connections. The number of segments did not fall | 11.5; 11.1 |
| Followers apply one group at a time | 10.6; 11.0 |
| A connection of their own for small puts and gets. The figures are those of a put | 8.3; 8.5 |

**Wrong guesses.** One earlier run with CUBIC was 13% faster, so BBR's pacing was the first suspect. And the wave was thought to be bound by the latency of its
calls alone. But its client machines are 55 to 75% busy, and the metadata machines 45 to 65%, before up to 31% that the hypervisor takes.

## Not built

| Design | Bound in a job of 800 ms | Why not |
| --- | --- | --- |
| A recall in parallel with replication | 3 recalls of 4 ms | Nothing may show the change before the recall ends. That takes an intent and a second entry, or lets one dead holder stop the shard |
| A follower acknowledges to the client | 27 half round trips, about 50 ms | The leader would have to apply uncommitted entries, and undo them |
| A job's directory delegated to its session, so that a rename out of it is one entry | 5 ms of calls; 34 ms if all waiting for the rename lock also ended | A rename takes 7.9 ms on the server against 4.8 for one entry, and a job makes 1.75. Its `mkdir` and `rmdir` are one entry already; the other half of `mkdir` is a lookup |
| Handing leases over in a planned change of leader | | `publish` makes the control leader move one or two leaders, and each move stops all renames for 1 s, once |

## The bound of `publish`

A mount's creates in its staging directory and its renames out of it hold that directory's kernel lock, one at a time. They take 2 and 3 round
trips with a sync each, 24 of the 29 ms per publication on the slower mounts. The promises need 2 and 2, so a perfect rename would gain about a fifth.

## Round trips of one caller

Each call's duration over the round trip, with 20 ms added to every socket write of a throw-away build, in twelve new directories below the root. Medians of 6 to 48 calls.

| | Release 0.3.0 | 5169b1e | a563b4c |
| --- | --- | --- | --- |
| Create, write 4 KiB and close | 11.6 | 5.4 | 5.4; up to 9 for a directory's first file |
| `unlink` | 8.2 | 2.1 | 2.2 |
| Rename across directories: the first; the next | 16; 16 | 6; 3 | 5; 3 |
| `unlink` by another mount: the first; the next | 8; 8 | 7 to 9; 2 to 4 | 5 to 6; 2 to 3 |
| `unlink` of an inode on another shard | 12.2 | 5.2 | 4.2 |

An earlier count for 0.3.0 was 12, 8 and 9. Its 9 appears to cover only the time under the rename lock.
