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

`vulcan bench metadata --parts mixed --files 10000 --duration 3s --sessions 64` on an otherwise idle 32-core machine, with the cluster's three
metadata nodes on 6 cores, before leases answered reads of files. Thousand operations/s in three alternating runs. The two series ran on different
machines, so compare only within one. No call failed.

| Callers | Series 1: no limit | Limit 1,024 | Series 2: limit 1,024 | **Limit 4,096** |
| --- | --- | --- | --- | --- |
| 4,096, which saturate the nodes | 85, 98, 99 | 91, 83, 85 | 101, 111, 104 | 122, 120, 119 |
| Twice as many | 94, 97, 100 | 78, 87, 79 | 90, 103, 97 | 128, 129, 114 |
| 4 times | 76, 94, 93 | 81, 66, 70 | 82, 88, 82 | 115, 121, 101 |
| 16 times | 19, 24, 51 | 75, 64, 67 | 65, 88, 87 | 79, 95, 84 |

The wrong guess was that 1,024 running calls cost no throughput. The retry budget was not measured apart from the limit.

On the shared machine, at a load average of 110 to 200 and with one core per node, the limit of 1,024 showed no consistent gain, and one of its runs with
65,536 callers was stopped after 40 s. A profile of another showed at most 2,500 goroutines per node, and a load generator that needed 5 cores.

An idle mount was connected to all of 8 storage nodes 8 s after their common start. The first version waited 30 s for its second round, and missed three of them.
