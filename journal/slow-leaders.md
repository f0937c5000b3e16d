# Metadata nodes that are alive but slow

## Problem

[Delay was judged](leadership.md) by the fastest probes and appends, which a node that runs in bursts passes. A node that was stopped for 210 ms of every 300
kept leading. [At full size](wave-at-full-size.md), one with 62% steal time answered in 356 ms for 19 s, and one with 1,400 queued calls was never relieved.

## Options

| Question | Choice | Rejected |
| --- | --- | --- |
| Which latency | The median over all observers of their mean probe latency, which the reports had already, plus the wait for admission | The latency of real calls: it includes waits for leases, and a node without leaders has none |
| The wait for admission | Waiting clients over the call rate, since clients take turns | The mean wait: one paced client with a long queue would move leaders |
| The standard | Twice the upper quartile of the median node, plus 15 ms | Three times its median: with half of all links delayed, the model in `overload_test.go` impaired 14 of 30 nodes |
| Machine or load | Steal time or late timers, 25 points above the median node | A trial move of the hot shard: it adds a stall and a revalidation by every client to an overload |
| A node with a hot shard | It keeps that shard, and loses the others | An impairment, which would follow the shard from node to node |
| The transfer | Immediate. Changes wait 1 s for the old leases | The planned one. It saves 0.75 s of that, but leaves the shard on the slow node for 2 to 9 s more, with short leases only |

Only the second standard was built among the rejected options. One pause makes a node look starved for up to 1 s and slow for up to 3 s, which sets the three
confirmation delays. `status` only warns of a slow node, so a loaded test machine cannot make it unhealthy.

## Measurements

12 metadata nodes with a running wave, on a shared 32-core machine at a load average of 120 to 230. One run each. No other node was impaired in any of them.

| Fault of one node | Impaired after, s | It led nothing after, s |
| --- | --: | --: |
| Stopped for 210 ms of every 300 | 2.2 (before: never) | 2.4 |
| The same, on the control leader | 2.9 | 2.6 |
| Stopped for 700 ms of every 1,000 | 2.2 | 0.7, by elections |
| For 450 ms of every 1,500 | 5.5 | 5.7 |
| For 2 s of every 6 | 16.5 | 2.0, by elections |
| A CPU quota of 3 ms per 100 | 3.3 | 4.2 |
| Stopped for 90 ms of every 300, 35 of every 50, or 7 of every 10 | Never: by calculation, its mean delay is under 15 ms | |

With the first fault, from 10 s after its start, in three alternating runs. The rate is relative to the 5 or 6 s before the fault. The later binary has other changes too.

| | Before | After |
| --- | --- | --- |
| Shared machine, 3 mounts: metadata calls over 24 ms | 1.02, 0.63, 0.90% | 0, 0, 0% |
| The rate | 0.57, 0.79, 0.72 | 0.82, 0.94, 0.84 |
| Idle machine, 8 mounts: the rate | 0.37, 0.83, 0.63 | 0.63, 1.45, 0.88 |
| It led nothing after, s | Never | 3.2, 3.6, 2.4 |

**These runs cannot show that the rate falls by under 10%.** Without any fault, the shared machine gave 1.14, 0.92 and 1.43, and the idle one's host withheld CPU time.
No call over 24 ms shows that the starved node, as a follower, stalls no commit or read.

A network queue in bursts has only a unit test. The scenarios `wave-meta-delay`, `wave-meta-bandwidth` and `wave-overload` passed, the last without a move.
`wave-mount-delay` missed its ratio of rates (0.57) in its one run, as [such runs do](leadership.md#noise-and-real-loss-in-the-rate-comparisons) under that load.

## What the first version got wrong at full size

Without injected faults it impaired one node, with 47% steal time, and isolated the hottest shard of another. A second run killed the control leader and starved
another node, which was impaired within 2 s. That run had calls of 29.6 s. The changes below have unit tests only.

| Observed | Change |
| --- | --- |
| The planner evened the counts of leaders, and gave the relieved node two other shards | It gets none for a minute |
| One node inherited six groups, and its steal time rose from 5 to 49%. It answered in 0.1 to 1 s for 15 s, excused by its call rate | Only the rate of its hottest shard excuses a node |
| A move off a slow node waited for the minimum term of 12 s, and moved shards were pinned for a minute | Neither applies to a slow leader |
| Two nodes recovered without their load, and were impaired again within 35 s | Recovery from slowness takes a minute |
| Seven moves for call rates in 45 s, with no node above 59% busy. Each suspended long leases, whose direct extensions caused the next | With 256 sessions, such an overload must last a minute |
| A listing took 29.6 s, and ended in the first pause of over 2 s between changes of leader after the slow node was relieved | [The bound on repeated listings is per partition](bugs/listing-restarts-at-each-failover.md) |

Not changed: four of the killed node's five groups elected the same successor, probably because ties between early candidates go to the lowest id.
Each election of a control leader also restarts the timeout of dead storage nodes.
