# Thousands of clients that start together, and a mount that loses its leases

## Problem

2,540 clients without leases resolved the wave's software tree, with one core per metadata node. The longest `stat` took about 10 s. A client cost
the leader 5 ms and made 32 lookups, although the prefetch of popular subtrees should have needed 5.

## Causes and changes

| Cause | Change |
| --- | --- |
| The clients descend in step. Every one has passed a directory before its subdirectories have 33 requests, so the prefetch never began | After 33 requests within a second, the directory's whole subtree counts as popular for 15 s, except what has changed since |
| The leader read and built the same grants for each client, and for each job of it | It shares one reading for up to a second. That needs no new rule: a grant is refused if a revocation has followed the start of its read |
| A directory on another shard than its parent is read with `GetInode`, which prefetched nothing | It does now |
| The first path met a TLS handshake on each metadata node in sequence, 30% of a node's CPU in a profile | A client dials the preferred leaders 0.5 s after its start |
| Each job of a client read the same first components | One reads, and the others use its lease |

One encoded subtree under one lease key, served by any replica, was not built. It needs a recall through followers, and a sealed tree already has that effect.

## Measurements

An idle 32-core machine; three metadata nodes with one core each, and Go clients with two jobs each on five cores. The runs alternated. The changes were not
measured separately, and the later commit also has other work on the nodes' CPU time. In both, a subtree spreads after 32 directories, so the tree lies on most of the 12 shards.

| 2,540 clients | 4b12a8fe | 98de335f |
| --- | --- | --- |
| Longest `stat`, s | 10.1, 10.1, 8.2 | 1.9, 3.2, 2.5 |
| Lookups per client | 40, 35, 36 | 7, 6, 6 |
| CPU per client of the node that leads the tree's top, ms | 5.2, 4.3, 4.2 | 1.3, 1.5, 1.4 |

One of three runs misses the target of 3 s. With the same three cores and the clients on 29, one run of 5,000 clients took 10.4 s, and 10,000 did not finish within
a further 45 s, their connection included. So the time grows faster than the number of clients. The likely reason is that a reply which takes over a second brings
expired leases: on an overloaded machine, a client made 19 lookups instead of 9. What remains is a `GetInode` for each directory on another shard than its
parent, 16 to 20 per client. The next steps are to send a shard's bursting directories together, and to grant long leases during a burst.

## Why lookups jumped from 8 to 58 per job

A holder whose last three recalls each took over 15 ms plus four medians got no lease for 30 s on anything that had changed in the last minute. The
wave's software tree is seconds old. A mount that was short of CPU just before its first job therefore made a call for every component of every path.
It had no new lease to acknowledge quickly, so nothing ended the restriction early. Leases from before it stayed valid, which is why the jump was rare.

Pausing a mount during the set-up did not reproduce it, because no recall waited for it. Three pauses of 80 ms, each during a recall on every shard, did:

| 200 jobs on 4 mounts, three simultaneous pairs | Lookups per job | Seconds |
| --- | --- | --- |
| Before | 108, 112, 117 | 14.7, 16.5, 19.2 |
| The restriction lasts 30 times the lowest of those latencies, and covers changes within twice that | 6, 6, 6 | 9.2, 10.9, 11.7 |

The spontaneous runs kept no record of their recalls, so this shows a sufficient cause. The cost: a client with a round trip of 100 ms now delays
another's change once in 3 s instead of once in 30 s.

## The collapse beyond 5,000 clients

The guess above was right. Once replies take about a second, each brings an expired lease, every path component is a call, and the queue never drains.

| Option | Judgement |
| --- | --- |
| The leader reports its queueing time, which the client adds to the lease | It cannot see the time in socket buffers, and a path over three shards still outlasts 1 s. Not built |
| Long leases for a bursting subtree | They need a logged filter and 256 counted holders, and would help only this one load. Not built |
| A duration that grows with the holders | Every failover of a large cluster would pay for it. Not built |
| **Four times the median latency that holders report, up to 6 s** | Chosen. It uses the logged duration that transfers already change. A failure during overload costs up to 6 s |

Three metadata machines of 4 cores, and clients on 12 or 24 others. The figures are the longest `stat` in seconds, on the median and the worst client machine.

| Clients | Before | Longer leases | Also repeated dials and the bounded scan |
| --- | --- | --- | --- |
| 2,540 | 1.1 / 1.5 (other machines) | | 0.9 / 3.3; 0.9 / 2.1 |
| 5,000 | 7.6 / 9.1 (other machines); 2.2 / 4.2 | 3.5 / 5.4 | 2.0 / 7.6 |
| 9,000 | Twice no result within 25 s | 8.8 / 9.5 | 6.4 / 17; 10 / 16 |
| 10,000 | No result within 85 s; 26 / 28 with 12 nodes | No result within 25 s | |

The longer leases end the collapse at 9,000, and show no gain at 5,000. The last column shows no further gain: one client machine had scheduling delays of up to 3.5 s.
The scan was that of all clients in the admission controller, 7 to 8% of a node's CPU time. A node refuses a handshake after 5 s, so a failed advance dial is now repeated.
10,000 clients exceed half of the machines' 20,000 descriptors, so the nodes probably closed idle connections; half of two nodes' time was in handshakes.

What remains is linear: about 20 `GetInode` calls per client, and one handshake per client and node. Reading a leaf directory once for all clients would save about 12%.
A planned transfer still shortens the leases of an overloaded shard, which is the wrong direction. Keeping them would make the successor wait up to 6 s, and was not tried.
