# The wave at full size, after routing around slow machines

Mid-run, the wave with 2,540 mounts has **83% of the rate of ten small clusters, and 1.4 times that of release 0.6.0** on the same machines. Slow storage machines no longer
collapse. The median job takes 2.5 times its limit, and the longest call 4.8 to 13.4 s, so most targets are still missed. No job failed and no answer was wrong, in nine runs of 60,960 jobs.

| Target | 0.6.0 | Now | Met |
| --- | --- | --- | --- |
| The median job within 2 times its limit of 0.63 s | 2.8 and 3.8 times | 2.5 and 2.6 times | No |
| 85% of the small clusters' mid-run rate | 56 to 61% | 83% in both runs | No |
| No call over 3 s | 19 and 27 s | 4.8 and 13.4 s | No |
| Saves under 6 s beside storage machines that pause for up to 4.5 s, on one machine | 9 to 21 s | 0.5 to 4.1 s, and once 9.5 s at a load average of 211 | Yes, except at that load |
| A starved metadata machine stops leading within 10 s, is named, and costs under 10% | It keeps leading | It is named and replaced after 2.1 to 4.0 s, and costs 12 and 15% | Except the cost |
| No failed job and no call over 5 s when a metadata machine and two storage machines fail | 29 s | 4.3 s | In one run |

## Questions for separate machines

1. A rehearsal on 21 machines: does the sampling work with faults, and what do a round trip and a sync cost under the wave's load?
2. At full size, alternating with release 0.6.0 on the same machines: do slow storage machines still collapse, what is the rate against ten small clusters,
   and how long is the longest call, also when a metadata machine and two storage machines fail at the peak?
3. Does a starved metadata machine stop leading, and what does it then cost?

The method and the limit are those of [wave-at-full-size.md](wave-at-full-size.md). There were two sets of 217 machines. Only runs on one set are comparable: the hosts withheld
8 to 12% of the CPU time of set A, and 12 to 19% of set B. The runs with failures have 5 replicas, and the others 3. The failures come 15 s into the wave: the control leader and
one storage machine are killed, another is paused, and a metadata node is stopped for 210 ms of every 300.

## Every run

| Run, in order | Commit | Thousand jobs per hour | Mid-run | Job: median; p99, s | Longest call, s | All inputs opened: half of the machines; 90%; last, s |
| --- | --- | --: | --: | --- | --- | --- |
| A1 | f428038f | 3,433 | 5,403 | 1.5; 6.8 | 4.8, page fault | 44; 48; 64 |
| A2 | 0.6.0 | 2,895 | 4,316 | 1.8; 6.3 | 27.1, `close` | 54; 60; 75 |
| A3, ten small clusters | f428038f | 5,087 | 7,874 | 1.1; 4.8 | 5.7, page fault | 33; 38; 79 |
| A4, failures | f428038f | 2,518 | 4,425 | 1.7; 9.4 | 29.6, `readdir` | 57; 64; 87 |
| B1 | 9009b8f7 | 2,744 | 5,057 | 1.6; 5.6 | 13.4, `readdir` | 48; 57; 80 |
| B2, failures | 9009b8f7 | 1,828 | 3,739 | 2.1; 7.5 | 4.3, `rename` | 64; 73; 118 |
| B3 | 0.6.0 | 1,881 | 3,569 | 2.4; 13.1 | 19.2, `close` | 78; 84; 116 |
| B4 | aa0e573e | 2,178 | 5,081 | 1.6; 6.5 | 4.8, page fault | 49; 58; 101 |
| B5, ten small clusters | aa0e573e | 3,651 | 6,101 | 1.4; 3.7 | 7.8, `close` | 39; 51; 107 |

For the small clusters, rates are sums, the job's figures are the median cluster's, and the longest call is that of all ten. Their waves began up to 36 s apart, which favours them.
Release 0.6.0 ran twice and each new commit once per case, which is fewer than three alternating pairs.

**The last machines were slow ones.** In B4 the last two had lost 63 and 61% of their CPU time, against a mean of 16%. Another was among the last in every run of set B, with only 14 to 24%
steal time. Jobs are assigned in advance, so this tail of 16 to 43 s in A1, B1 and B4 is not the file system's. It decides the whole-run rate.

## Where the time goes

These figures end when 90% of the client machines had opened their last input.

| Per job | A2, 0.6.0 | A1 | B3, 0.6.0 | B4 | B5, small |
| --- | --: | --: | --: | --: | --: |
| Puts: count x mean, ms | 9.3 x 92 | 9.4 x 58 | 9.3 x 97 | 9.2 x 37 | 9.2 x 32 |
| Puts over 410 ms | 6.0% | 1.4% | 6.3% | 0.5% | 0.4% |
| Gets | 13 x 30 | 13 x 28 | 13 x 29 | 13 x 21 | 13 x 16 |
| Mutations | 27 x 15 | 28 x 17 | 27 x 30 | 27 x 27 | 27 x 22 |
| Metadata reads | 27 x 10 | 20 x 12 | 25 x 32 | 17 x 21 | 18 x 13 |
| `close`: median; p99, ms | 0.3; 630 | 0.3; 230 | 0.3; 643 | 0.3; 177 | 0.5; 106 |
| Create: median; p99, ms | 13; 107 | 16; 125 | 19; 224 | 21; 171 | 22; 104 |
| Seconds in saves | 0.99 | 0.67 | 1.10 | 0.57 | 0.42 |
| In `stat` and `open` | 0.36 | 0.33 | 0.73 | 0.50 | 0.38 |
| In create, `unlink`, `rename` and `mkdir` | 0.31 | 0.38 | 0.86 | 0.54 | 0.45 |
| Connections that mounts open | 13.4 | 13.5 | 11.3 | 4.3 | 1.3 |
| Packets that metadata machines send | 273 | 185 | 308 | 170 | 133 |
| Repair, KiB | 255 | 691 | 237 | 139 | 9 |
| CPU time, Vulcan + network, ms: metadata | 30 + 35 | 27 + 27 | 41 + 44 | 31 + 26 | 24 + 20 |
| Storage | 78 + 67 | 72 + 60 | 101 + 87 | 56 + 54 | 44 + 47 |
| Clients | 175 + 82 | 157 + 75 | 216 + 99 | 151 + 71 | 132 + 60 |
| Not per job: p99 of ICMP echoes to storage machines, ms | 1,336 | 125 | 802 | 90 | 89 |

| B4, share of all cores | Busy, sending included | I/O wait | Idle | Stolen: mean; worst machine |
| --- | --: | --: | --: | --: |
| Metadata | 44% | 2% | 35% | 19; 51% |
| Storage | 43% | 3% | 41% | 14; 60% |
| Clients | 44% | 8% | 33% | 16; 63% |

Part of the fall in connections is no saving: mounts now finish more of their advance dials before the timed wave begins.

## The changes

Full-size runs measured them only together. Each entry has what a change gains by itself, in a model or on one machine.

| Change | Entry |
| --- | --- |
| Ping before a large payload, and try a slow machine last | [hedging.md](hedging.md#late-binding) |
| Replace only a late node's copy in a save's check | [checks-of-copies.md](checks-of-copies.md) |
| Tell clients of slow storage nodes, and postpone handoffs | [slow-storage-nodes.md](slow-storage-nodes.md) |
| Move leaders off starved nodes, and shorten long leases | [slow-leaders.md](slow-leaders.md), [handover.md](handover.md) |
| Fewer lookups, extensions and reports of atimes | [reads-at-full-size.md](reads-at-full-size.md) |
| Fewer Raft packets and calls across shards | [commit-packets.md](commit-packets.md) |
| Cheaper first contacts and idle mounts | [rpc.md](rpc.md), [scheduler-overhead.md](scheduler-overhead.md) |

[costs-0.6.1.md](costs-0.6.1.md) has their cost on one machine. Admission and pacing, which 0.6.0 added, are no regression: a call waited about 0.02 ms for them in set A.
In B3, users' calls waited 0.37 s per job in the metadata nodes' queues, while a starved node led. The adaptive processor count was not varied.

## A starved metadata machine

aa0e573e ran on 48 other machines: 12 metadata nodes, 120 storage nodes and 240 mounts, with 32 jobs per mount, two at a time. One metadata node was stopped for 210 ms of
every 300 from the wave's start. Runs with and without that alternated, and no job failed.

| | Without the fault | With it |
| --- | --- | --- |
| Thousand jobs per hour | 832; 814 | 803; 727 |
| Mid-run | 1,518; 1,586 | 1,340; 1,349 |
| Longest call, s | 1.3; 1.2 | 2.4; 2.1 |
| Declared impaired after, s | | 2.5; 2.2 |

The node is a twelfth of the metadata capacity, and the seconds before its replacement are about an eighth of this short wave. In the first run a second node was starved by its host.
At full size the same fault was declared after 2.1 s in A4 and 4.0 s in B2.

## What stands in the way

1. **A job's 27 mutations did not get faster,** and are 0.75 s of its time in B4. Each needs two round trips, and under load an ICMP echo alone takes 4.7 ms at the median and 20 ms at the
   90th percentile, against 2 ms when idle. A sync takes 0.8 ms. The small clusters on the same machines take 22 ms per mutation and 2.2 times the limit per job, so
   removing all growth would not meet that target. Fewer serial mutations would, but another machine may read each one's result next.
2. **Leaderships concentrate.** A starved node's groups can move only to their followers. In B4 one node led 8 groups and answered in 41 ms, against 14 ms on the median node.
3. **Five replicas, the default, need 102 Raft envelopes per job instead of 41 to 43.** They ran only together with failures, at 74 and 82% of the mid-run rate of three.
4. **First reads of the cold references** are the longest calls of A1, A3 and B4, at the wave's start. The cause is probably the depth of the tree of mounts that pass a hot block on, or a slow mount in it. It was not changed.
5. **A mount's first listing of the run directory** took 13.4 s in B1 ([long-listing-at-full-size](bugs/long-listing-at-full-size.md)).
6. **Three small clusters had a `close` of 7 to 8 s in B5,** which was not examined.

## What went wrong

- The first version of postponed handoffs released them all in the pause before the wave, which nearly tripled the repair in A1.
- The second presumed that a missing block was a handoff, so B1 and B2 had no repair. A tester showed that `status` was then healthy with blocks in two failure domains.
  The presumption is deleted, and B4 has the same rate without it.
- In A4 a starved node inherited the dead node's groups, and its load excused its latency for 15 s. Now only one hot shard does.

## Independent checks

Model testers who wrote none of the code recorded 3.0 million operations under 226 faults during the changes, including a rolling upgrade from 0.6.0, and 408,000 under 32 faults at aa0e573e.
They found one wrong answer, an `mtime`, which is older than these changes and is fixed. These runs had no erasure coding, power loss or clock faults.
Unexplained: 262 calls timed out in one run of three clusters on six cores, and did not in two repetitions; and one repair fetch had a wrong hash without a disk fault, and was rejected.

## Not measured

At full size: more than one job per mount, release 0.5.0, five replicas without failures, and 0.6.0 with the same failures on these machines.
