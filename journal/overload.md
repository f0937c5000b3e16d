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

## Feedback with thousands of clients

A client with few calls cannot tell an overloaded node from a dead one, and three mechanisms answered slow replies with more calls.

| Mechanism | Change | Cost |
| --- | --- | --- |
| After 500 ms, a client probed each group's other replicas every 50 ms | From an average latency of 50 ms, each probe waits 4 times that latency, up to 1 s | A failover from such a node can take up to 1 s longer |
| A batch of extensions that timed out became one call per shard | Only the shards in use are extended | The leases of an idle shard can expire |
| A client's confirmation adds a call to each read, and a second read if it is late | An overloaded leader confirms its own reads | One round trip |

`TestHotSpots/ScheduledLoad`, with 2,540 clients and three nodes with `GOMAXPROCS=1` on an idle 32-core machine. It offered 50,800 operations/s for 3 s,
about four times the saturating load. Each column is one run, and the changes were not measured separately.

| | Before | After |
| --- | --- | --- |
| Operations/s | 6,100 | 11,400 |
| Lookups; reads of inodes, per operation | 1.73; 1.37 | 0.98; 0.97 |
| Direct extensions; mutation calls, per operation | 0.84; 0.19 | 0.12; 0.10 |

`vulcan bench peak --parts metadata --storage-nodes 60 --duration 6s --scale N` on separate machines: three metadata nodes pinned to one core each,
and mounts on eight 4-core machines. Thousand operations/s, one figure per run. No call failed.

| Offered | 160 mounts, before | 640 mounts, before | 640 mounts, after |
| --- | --- | --- | --- |
| 12 | 11.0 | 11.8 | 11.6 |
| 24 | 13.0 | 13.6 | 15.4 |
| 48 | 17.0 | 14.3, 14.4 | 6.7, 9.6, 13.5, 12.7, 16.4 |
| 96 | 17.7 | | |

So few mounts did not collapse before the change. Only the runs of 14.4 and 16.4 were consecutive, each on a new cluster. **The runs of 6.7 and 9.6 are
unexplained.** They followed the start of 85 other virtual machines, and the second one's cluster logged overdue disk I/O. At that load, 640 mounts also saturate their machines.

The single process of `TestHotSpots` still collapses at 50,800 operations/s on six unrestricted nodes: 6 s of load took 30 s, while the nodes' mean read took
1.4 ms. Its overdue calls poll a silent node, which took at least a quarter of its CPU time. One run without any client confirmation kept up, with a p99 of 0.6 s.
One polling call per group and node may remove that loop, but was not measured.
