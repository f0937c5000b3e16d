# The packets and the latency of a commit

## Problem

At [full size](wave-at-full-size.md), metadata machines sent 283 to 303 packets per job, and 412 with five replicas. They spent more CPU time on them than in Vulcan.
A mutation took 13 to 16 ms on its leader, or 22 ms, against a round trip and a sync of 2.5 ms.

## Where the time goes

The commit is most of it. These are means over a full-size run with the first two changes below, at 5.4 million jobs an hour:

| A mutation on its leader: 11.0 ms | ms |
| --- | --: |
| From the proposal until it is applied | 9.1 |
| The same on the four nodes that had it shortest; they lost 1 to 3% of their CPU time to their hosts | 5.1 to 5.9 |
| On the two that lost 2 and 6%, beside two slow followers | 11.6 and 15.5 |
| On the three leaders that lost 23 to 28% | 17 to 20 |
| Of that, one log append | 0.5; 1.0 to 1.9 on those three |
| Recalls: 3.7 per job, of 6.4 ms | 0.9 |
| Before the handler: the admission queue | 0.02 |

No wait is serial by mistake. The leader sends before it writes, and a commit index travels with the next append or tick. The batcher holds a proposal for about 1 ms at most.
**What exceeds 5 or 6 ms is the stalls of the leader's machine, or of all followers that could form a majority.** The profile is as flat as in [metadata-cpu.md](metadata-cpu.md).

**Admission and pacing are no regression for mutations.** Under 0.6.0 too, calls waited 0.01 ms on average in mid-run, and under 0.1 ms with the set-up. I expected the window to collapse with two users when the network's latency rises.
A model with its real settings, 85 callers and a rise from 3 to 24 ms had the same rate for two users as for one, and waits of 0.1 ms. The adaptive processor count was not varied.

## Kept

**One connection per pair of nodes.** Each direction had its own, so TCP answered nearly every envelope with a packet that had only an ACK. Now the node with the lower address dials, and the other sends on that connection.
It does so only once the dialer has echoed a tick, which shows that it receives what is sent to its address. A clone with the same address therefore cannot take the messages. With a node of 0.6.0, both dial.

**Followers ranked by latency.** During a CPU shortage, each group had chosen its majority by a race at each tick. A node's four groups chose differently, and a follower that stalled delayed its group until the next tick.
Now a node keeps one estimate per follower for all groups. When an acknowledgement, also the leader's own, takes 1.5 times as long and 1 ms more, the next follower gets the entries too.

A model of the real core in simulated time had 9 nodes, 36 groups, 1,300 proposals a second per node, links of 1.25 ms and syncs of 0.5 ms. Cells give envelopes per proposal; mean latency in ms.
The latency omits a stall of the leader before the proposal.

| Stalls | Replicas | The race | Ranks; the next follower replaces an overdue one | **Ranks; both get the entries** |
| --- | --: | --- | --- | --- |
| None | 3 | 1.48; 3.13 | 1.08; 3.14 | 1.08; 3.14 |
| | 5 | 2.96; 3.38 | 2.16; 3.40 | 2.16; 3.40 |
| All nodes, 15% of the time, for 5 ms on average | 3 | 1.21; 4.17 | 0.97; 4.02 | 0.98; 4.10 |
| | 5 | 2.47; 4.87 | 1.96; 4.55 | 2.00; 4.50 |
| Also every third node 60% of the time, for 15 ms | 3 | 0.97; 5.74 | 0.80; 5.87 | 0.85; 5.15 |
| | 5 | 1.91; 7.15 | 1.65; 7.04 | 1.72; 6.18 |

Sending everything to all followers needs 2.07 and 4.14 envelopes, for 2.97 and 3.09 ms without stalls.

The next table has real hosts in one process on an idle 32-core machine: 9 nodes, 1,000 proposals a second each, a round trip of 2 ms through `delaylink`, and syncs of 0.7 ms.
The new build has the shared connection and the middle column's ranks. There were three alternating runs. Packets are nearly free there, so fewer of them gain no time.

| Per proposal | Data segments; pure ACKs: old | New | Mean, ms: old | New | p99: old | New |
| --- | --- | --- | --- | --- | --- | --- |
| 3 replicas | 1.75 to 1.77; 1.53 to 1.62 | 1.39 to 1.40; 0.30 | 4.43, 4.43, 4.53 | 4.52, 4.53, 4.51 | 7.7 to 8.5 | 7.3 to 8.8 |
| 5 replicas | 3.49 to 3.53; 3.02 to 3.21 | 2.81 to 2.85; 0.58 to 0.60 | 5.00, 5.23, 5.21 | 5.12, 5.27, 5.20 | 14 | 14 to 15 |
| 5, whose disks stall for 20 ms, 10% of the time | 3.42 to 3.47; 3.07 to 3.19 | 2.96 to 3.01; 0.63 to 0.67 | 6.57, 7.06, 6.69 | 5.43, 5.70, 5.74 | 24 | 14 to 15 |

The shared connection by itself, with five nodes in one run on a busy machine, cut pure ACKs from 1.42 to 0.32 per proposal, beside 1.51 data segments.

**Fewer calls across shards.** Both causes grow with the cluster. At full size a job made 2.8 `prepare` and 3.7 `resolve` calls, where its renames need 1.8 of each. On nine nodes of one machine, the first change cut `resolve` from 2.3 to 1.5 calls per job.
Only a test shows the second, whose cause is inferred from the counts: it needs a wave of over 25,000 jobs.

| Cause | Change |
| --- | --- |
| Recovery sent every decision again before it deleted it. With 120 shards, few of those shared a call | The leader remembers which participants have acknowledged a decision. A new leader sends it again |
| A fifth of the jobs publish a directory by a rename, and it still counted for [its old subtree](directory-placement.md). After 100 to 160 jobs in a bucket, the directories of later ones spread | A directory that leaves the subtree no longer counts. A single staging directory now spreads its subdirectories only if it is hot, has 16 at once, or its shard is overloaded |

## Results

On one machine, the wave of 2,000 jobs at scale 0.1 ran at 919, 901 and 856 thousand jobs an hour before, and 932, 895 and 912 after. The metadata nodes used 44 to 46 s of CPU time, and then 43 to 45.
That build lacked only the last column's rule.

At full size, with the shared connection, the middle column's ranks and unrelated changes, metadata machines sent 185 packets per job instead of 273, and made 23 synced appends instead of 31.
**A mutation did not become faster:** it took 11.0 ms on its leader instead of 9.3, at a 25% higher rate. Seconds with a similar rate and similar steal time on the leader and its followers differed in both directions,
more often against the new build. That prompted the last column, which has not run on separate machines.

Five replicas still need twice the envelopes of three: 105 per job against 47, at 16.7 ms per proposal in a run with faults. A majority of five needs two followers, so only larger batches can lower that.

## Tried and dropped

| Variant | Result |
| --- | --- |
| An acknowledgement is overdue by the latency of the next follower, not by its own | A stall inflates that follower's estimate, and the next stall of another then cost 20 ms |
| Overdue after the usual latency and 1 ms | Up to 5% more envelopes. Latency was up to 4% lower in three cases with stalls, and 6% higher in one |
| `TCP_QUICKACK` off before a mount's call on an idle connection | 52 pure ACKs for 101 calls, against 54 for 94, in one pair of waves. Most follow the last reply of a burst, which no request can carry |

Not tried: a batch interval of a quarter of the commit's latency. With five replicas at full size it would be 2.5 ms instead of 1, and should halve the appends and add 0.75 ms.
Only separate machines can show whether the saved packets repay that.
