# Puts and gets: one hedged quorum loop

## Problem

A dead, paused or slow storage node must cost neither a copy nor a stall of 3 s, and an overloaded cluster must not be
sent everything twice. From the client, slow and overloaded look alike.

## Design

A get is a quorum of one and a put a quorum of three, so one loop does both. It never abandons an attempt: a late one
stays in flight while the next candidate is tried. Timeouts per attempt were rejected because under overload they
discard work that was about to finish.

- Late means three times the typical latency plus 15 ms. That is a running median (see "Late against what"),
  since a mean rises with a slow node's samples.
- Early hedges draw on a token bucket of about 5 MB/s.
- Two consecutive late attempts move a node to the end of the list, for 0.1 to 5 s. Overlapping attempts count once,
  because one fsync delays them all.

## The wrong guess

The first version hedged without limit after 400 ms or eight times the median, on the theory that the median would
follow congestion. It follows too slowly from a cold start. On 87 machines with saturated links, gets moved 1.9 to 2.0
times the bytes read, and puts stored 1.8 times what was needed. Latency cannot tell congestion from failure, so a late
attempt now probes its node outside the bulk connections, and hedges without limit only if the node is unresponsive, or after
4 s. With 60 concurrent blocks of 1 MiB on slow nodes, 240 necessary attempts stay under 300, and become 405 when
probes always fail.

## A starved client and a hung disk

That left two faults. A client that is starved of CPU sees every probe time out and every attempt stall, and hedges all
of them. The congestion test showed it under the race detector on two cores, with 561 to 584 attempts, and was wrongly
changed to 100-byte blocks, which hid the fault. The original test is back, and the changed one stays beside it. Second, a
node with a hung disk answers probes, so it stalled a call for 4 s once the bucket was empty.

- Probe timeouts and the ages of attempts now count rechecks of 50 ms, each of which passes through the Go run queue, as
  a Raft node skips ticks. They stretch with the client's scheduling delay.
- After 1.1 s an attempt may take one of the trial tokens, of which there is one per second. If the replacement answers
  in a quarter of the attempt's age, the node counts as hung for 2 s and all its late attempts are hedged. Under
  congestion the replacement is slow too, so a trial costs one transfer.

Rejected without a measurement: a lower stall delay, which brings back the doubled traffic; a cap on hedges in flight,
which lengthens the stall behind a paused node; and failing probes when an fsync is slow, which makes every client hedge
when all disks are busy.

| Race detector, two cores of a loaded machine | Before (one run) | After (three runs) |
| --- | --- | --- |
| Attempts for 60 blocks of 1 MiB on slow nodes; 240 are necessary | 364 | 268, 270, 273 |
| Slowest of 60 puts with two hung disks and an empty bucket | over 4 s | 1.6, 1.6, 1.7 s |
| Slowest of 60 gets, likewise | over 4 s | 1.2, 1.3, 1.3 s |

A lone get that meets both hung owners in turn needs two trial delays, 2.2 s. Neither change has been measured on
separate machines.

## Thousands of idle clients

The token bucket was sized for a busy client. In a wave on 2,560 mounts each makes about one block call a second, so no bucket ever
emptied, and probes failed because a node that is behind with its TLS handshakes looks paused. Gets were hedged 9 times each
([hot-blocks.md](hot-blocks.md#the-queue) has the figures). Three rules were added:

- Early hedges are also limited to a tenth of the calls, after a burst of four.
- The cluster tolerates two failed nodes, so with two hedged attempts in flight a call hedges again only after the stall delay. With
  three, it also waits that long between passes.
- A route dials one connection at a time, and a dial in progress takes the role of the probe.

Their cost with one slow node is not settled. In alternating runs of `wave-slow` with 8 mounts, thousand jobs per hour were 396, 494 and
626 before, and 599, 506 and 509 after. The first two runs before had a busy host, and the last two after had stalls of about 1 s that
also hit metadata calls.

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

## Late against what

A put's attempts were first judged against its own first acknowledgement. On a busy disk that one comes from the shortest of
three queues, so healthy nodes looked late, were hedged and then avoided, and readers missed the blocks on their owners. The
reference is now the median of all acknowledgements, or the put's latest if that is higher.

| `bench ops --parts large-io`, 620 puts, shared machine | First acknowledgement | Median |
| --- | --- | --- |
| Hedged puts | 111, 150, 142 | 65, 58, 69 |
| Gets that failed on a node | 191, 390, 514 | 0, 0, 0 |

**No gain: a longer memory for a slow node.** A timely answer lowered the failure count by one instead of clearing it. With one node
paused for 100 ms of every 110, half a wave had 382, 390 and 415 hedged puts and a p99 of 1.46, 1.52 and 1.50 s, against 468, 405 and
342, and 1.43, 1.52 and 1.29 s, before both changes.

## Saves of 11 to 13 s at full size

With 600 nodes and 2,540 mounts, on links that stalled for seconds, the longest saves took 11 to 13 s. The logs do not say which
attempts they waited for, so each rule that suspends hedging was reproduced instead: one put, ten nodes behind TCP proxies that stall, and no
budget for early hedges. Single runs; three more of the new code under the race detector differed by less than 0.1 s.

| Fault | Rule that made the put wait | Before | After |
| --- | --- | --: | --: |
| Three owners stall | No hedge for 10 s without an acknowledgement | 10.1 s | 1.3 s |
| Three owners answer only probes | The same | 10.2 s | 1.3 s |
| Five candidates stall | The same | 10.9 s | 3.0 s |
| Two owners and the first fallback stall | At most two prompt hedges | 4.9 s | 2.0 s |
| Two owners stall for 1.5 s, and the third for good | Late means three times the latest acknowledgement | 4.6 s | 1.3 s |
| One owner stalls, and the median is 2 s | No probe before an attempt is late | 5.3 s | 1.7 s |
| One slow disk, two hung ones and a stalled link | Stalled means eight times the latest acknowledgement | 11.2 s | 2.4 s |

Each rule assumes that the client or the whole cluster is slow. After 1.1 s a write now tests that: it may hedge onto an untried candidate
that has just answered a probe. A client whose own link is down finds none, and sends nothing more. The congestion test makes 249 to 252
attempts where 240 are necessary. The cost is probes, and so handshakes, for writes that are older than 1.1 s.

A hedge of a write skips the candidates that were found hung during its wait. At a load average of 480 on 32 cores, puts beside two hung
disks then exceeded 4 s in 12 of 24 runs instead of 19. Also hedging every attempt on a hung node gave 8, but added transfers on slow nodes.

Read and found harmless: an abandoned attempt holds no caller's memory, because the socket queues a copy, and a dial in progress counts as the probe.

Not changed:

- **Gets.** Only owners can help, and all three are asked promptly. Probes of the other candidates of a hot block would bring back the handshake overload.
- **TCP's backoff**, which can double the time for which a client's own link is down. `TCP_RTO_MAX_MS` has a minimum of 1 s, so it would
  hardly shorten a stall below 3 s, and it would retransmit everything on a link with a round trip of 2 s ([slow-links.md](slow-links.md)).
