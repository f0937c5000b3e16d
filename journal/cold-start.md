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
