# Metadata latency under load

## Problem

A wave job makes about 34 mutations and 90 reads, one after the other. Under the wave's load they took 8 to 11 ms and 3 ms,
against 0.9 and 0.4 ms on an idle cluster, and the metadata nodes used 37 to 40 ms of CPU per job.

Unless stated, figures are from the shared 32-core machine, with a load average between 30 and 110.

## Roofline

| | Messages | Wake-ups of a process on the path | Goroutine hand-offs on the servers | Disk operations in sequence |
| --- | --- | --- | --- | --- |
| Read | 2 with the client, 2 with one peer, shared by a round | 4 | 2 | 0 |
| Mutation | 2 with the client, 2 appends, 2 acknowledgements shared by a log record | 4, and 2 for the disk | 4 | 2: a write, then a flush |

Timestamps at each stage of one wave, as means on the leader:

| Read, 1.55 ms | | Mutation, 8.05 ms | |
| --- | --- | --- | --- |
| Entering the executor | 0.08 | Entering the executor | 0.08 |
| Round trip to the peer | 0.90 | From the proposal to the commit | 6.63 |
| Waiting for the apply | 0.05 | Apply | 0.63 |
| Waking the handler | 0.16 | Waking the handler | 0.16 |

A read is scheduling delay: the nodes' threads were switched in 330 times per job and waited 0.17 ms for a core each time.
That is about one switch per message, so fewer goroutines would not remove it. A mutation is the disk. A log append takes
1.9 ms on average, but commits arrive mostly during the long ones: a separate process that wrote and synced 4 KiB at random
instants of a wave needed 4.9 ms (p90 12.5 ms), behind the block writes. The device has no FUA.

## Tried and dropped

Variants were switched at run time every half second within one wave, 7 to 24 times each, so that all met the same load.

| Variant | Result |
| --- | --- |
| Several log appends in flight | Not built. The probe above is its bound, 4.9 ms against a commit of 5.9 ms in the same run, and that includes two hops |
| `RWF_DSYNC`; real-time I/O priority | The probe took 4.4 and 4.0 ms. The priority changed nothing in the log itself |
| One read round in flight per peer for all groups | 4% fewer writes, the same latency and CPU time |
| One round in flight per group, not two | No gain |
| Raw system calls for sockets, unseen by the Go scheduler | Between 4% more and 8% less CPU time. They would also hide happens-before edges from the race detector |
| No timer slack; a scheduler slice of 100 µs | No gain in the wave. Without slack, a lone rename took 4.1 ms instead of 4.3 to 5.0 |
| `GOMAXPROCS` 4 instead of 10 | A third fewer context switches and 5% less CPU time, with slightly slower reads. `bench metadata` needs the cores |

I expected the hand-offs, the timer slack and the reads that wait for an apply to matter. Together they are under a fifth of a read.

## Kept

**Read rounds of our own.** The raft library forwards a follower's read to the leader, which then runs its own round: two
round trips. A follower and the leader are already a majority of three, so `core/reads.go` needs one, with the same code
for a leader. The simulator fails without the majority or without the wait for the apply.

**Sending before waking, and shared TLS records.** An execution trace of `bench metadata` showed reads on the busiest node
waiting for their round. The round that completes hundreds of reads woke them first, and left the next query to another goroutine. Now it
sends first. Separately, the small frames of a busy connection share one TLS record, and the contexts of calls no longer
register with the connection's. Thousand operations/s of the part `mixed`, alternately:

| Before | Sending first | Also the RPC changes |
| --- | --- | --- |
| 151, 164, 170 | 169, 150, 182 | 166, 174, 192 |

On an otherwise idle machine, both together (0a9cda8 against 8e15f68, phases of 4 s) took it from 165, 193 and 193 to 203, 204 and
201, at a p99 of 19 ms. The target is 200. `GOGC=400` on the nodes was slower in all six runs. Neither change showed a gain in the wave.

A plain mutex in place of the lease cache's read-write lock, on which callers spent 5% of their time, was slower in three of three pairs.
