# Puts and gets: one hedged quorum loop

## Problem

A dead, paused or slow storage node must cost neither a copy nor a stall of 3 s, and an overloaded cluster must not be
sent everything twice. From the client, slow and overloaded look alike.

## Design

A get is a quorum of one and a put a quorum of three, so one loop does both. It never abandons an attempt: a late one
stays in flight while the next candidate is tried. Timeouts per attempt were rejected because under overload they
discard work that was about to finish.

- Late means three times the typical latency plus 15 ms. For a put, that is the latency of its own first
  acknowledgement. For a get it is a running median, since a mean rises with a slow node's samples.
- Early hedges draw on a token bucket of about 5 MB/s.
- Two consecutive late attempts move a node to the end of the list, for 0.1 to 5 s. Overlapping attempts count once,
  because one fsync delays them all.

## The wrong guess

The first version hedged without limit after 400 ms or eight times the median, on the theory that the median would
follow congestion. It follows too slowly from a cold start. On 87 machines with saturated links, gets moved 1.9 to 2.0
times the bytes read, and puts stored 1.8 times what was needed. Latency cannot tell congestion from silence, so a late
attempt now probes its node outside the bulk connections, and hedges without limit only if the node is silent, or after
4 s. With 60 concurrent blocks of 1 MiB on slow nodes, 240 necessary attempts stay under 300, and become 405 when
probes always fail. The price is that a node with a hung disk, which still answers probes, can stall a call for 4 s once
the bucket is empty.

One case remains. When that test ran under the race detector on two cores, the client itself was starved of CPU for
15 s, every node looked silent or stalled, and there were 561 to 584 attempts. The test now uses small blocks, so it
covers slow nodes only. A cap on the bytes of unbudgeted hedges in flight should bound the starved case, but it would
also lengthen the stall behind a paused node, and it has not been built.

## Measured

Cold 1 GiB stream through a new mount, 6 storage nodes on one shared 32-core machine; 1,303 MB/s when healthy. The slow
node runs for 10 ms after each pause of 100 ms. "After" also keeps a node last while it fails probes, instead of trying it
with real calls, and quadruples the avoidance instead of doubling it.

| Fault | Before: MB/s | Hedges | After: MB/s | Hedges | Longest read, after |
| --- | --- | --- | --- | --- | --- |
| One slow node | 822, 679, 744 | 4, 4, 4 | 809, 1,067, 837 | 4, 4, 4 | 144 ms |
| Two paused nodes | 451, 472, 468 | 16, 15, 14 | 482, 439, 453 | 9, 10, 10 | 822 ms |

The change saves hedges and no time with paused nodes: so short a run is dominated by the first stalls, each of which
waits for a probe to time out. With two nodes killed, which refuse connections, an earlier build read at 1,268 MB/s against
1,048 healthy, with a longest read of 25 ms.
