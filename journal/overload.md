# Admission, retries and handshakes

## Problem

A connection could have 4,096 running calls, and a node had no limit of its own. Raft and lease renewals waited for a core behind all of them.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Beyond the limit | A queue without goroutines, in which connections take turns | Refusing at once: a file system's callers never go away, so a refusal only adds a retry |
| Calls that wait for an election or a lease | They stop counting after 20 ms if the process is idle, and within 1 s if not | A plain semaphore: one failed shard would stop the node's others |
| Retries of refused calls | One per call that the node did not refuse, or 10 a second | Backoff per call, whose total grows with the number of callers |
| Handshakes | A mount dials every storage node, one at a time, and pauses for twice each dial's duration | A limit on the server: a slow peer would hold its slot for the whole handshake |

## Measurements

`vulcan bench metadata --parts mixed --files 10000 --duration 6s --sessions 64`, against three nodes with `GOMAXPROCS=1`. Each pair ran side by side on the
shared 32-core machine, at a load average of 110 to 200, so only the figures of one pair compare. Thousand operations/s, with the limit / without:

| Callers | Pair 1 | Pair 2 | Pair 3 |
| --: | --- | --- | --- |
| 4,096, which about saturates the nodes | 37 / 39 | 38 / 38 | 11 / 13 |
| 8,192 | 32 / 35 | 27 / 28 | 9 / 15 |
| 16,384 | 34 / 34 | 14 / 17 | 18 / 16 |
| 32,768 | 21 / 16 | 6 / 11 | 15 / 15 |
| 65,536 | 14 / 19 | Stopped after 40 s / 4 | 8 / 9 |

No call failed in a run that finished. **These runs show no gain in rate, and are too noisy to show that it stays level.** Before leases answered most reads, two pairs gave
16 / 9 and 13 / 8 at 65,536 callers, but 7 to 32% less with the limit at 4,096 and 8,192. The load generator needs 5 cores at 65,536 callers, and competes for them.

What the limit does bound: with 65,536 callers the nodes had 1,400 to 2,500 goroutines, the busiest had a full queue, and a lease extension took 80 to 120 ms
on average in its handler, while the clients' p99 was 14 s. The limit of 1,024 is not tuned.

An idle mount was connected to all of 8 storage nodes 8 s after their common start. The first version waited 30 s for its second round, and missed three of them.
