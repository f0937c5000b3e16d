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
- Early hedges draw on a token bucket of about 5 MB/s. [Late binding](#late-binding) has the rules for thousands of clients.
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

## Late binding

**Problem.** At full size a storage machine that lost CPU time collapsed: it received 60 to 100 MiB/s, stored 1 to 7, and answered echoes after seconds
([wave-at-full-size.md](wave-at-full-size.md)). Each mount meets a node about once in 35 s, so two consecutive failures, which the circuit breaker needs, hardly ever occur.

**Model.** One process runs 180 clients and 20 machines of 2 nodes with the real RPC layer. All packets cross a TUN device, which gives each machine one FIFO: 0.4 ms per packet,
22 ns per byte, and random pauses for 5% of the time. Clients make the wave's 9 puts and 13 gets per job, and meet a machine every 2.5 s. With two machines at 30% of
that speed the old code collapses as at full size. The nodes have no disks, and neither repair nor the control leader's verdicts take part.

**Design.**

- A put of 64 KiB or more pings its owners on the bulk connection, and sends its payloads to the first three that answer. A handshake counts as a ping.
  The ping is a call of a method that does not exist, so every release answers it. A busy client sends none, because its machines have just answered.
- A node that a hedge has overtaken gets a ping, which outlives the call. While that is late, and for 16 times the excess, all nodes of its machine rank last, get no probes,
  and have their late attempts hedged without a budget. Lateness alone is no evidence: a starved client finds every machine late, but its answers keep their order.
- A hedge that wins in time is refunded, so the tenth of the calls limits only those that fail.

| Two slow machines, three runs of 25 s | Their median queue, ms | MB/s received; stored by each | TCP timeouts per s | Put: mean, ms | Puts above 410 ms, % | Get: mean, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3,280; 3,685; 3,416 | 1.3 to 1.4; 0.1 to 0.3 | 381 to 409 | 83; 74; 71 | 5.1; 4.4; 4.1 | 27; 25; 24 |
| **All three rules** | 51; 57; 60 | 1.5 to 2.0; 0.9 to 1.2 | 19 to 35 | 43; 45; 46 | 0.3; 0.5; 0.4 | 17; 16; 17 |
| Without pings before payloads | 156; 104; 135 | 2.1 to 2.6; 0.7 to 1.1 | 29 to 48 | 56; 40; 48 | 1.0; 0.4; 0.6 | 21; 16; 18 |
| Without the ranking of machines | 2,593; 2,587; 2,218 | 0.5 to 0.9; 0.2 to 0.3 | 296 to 332 | 51; 53; 50 | 0.4; 0.6; 0.5 | 19; 19; 18 |
| Without refunds | 75; 83; 79 | 1.4 to 1.9; 1.2 to 1.5 | 24 to 34 | 55; 59; 49 | 1.6; 1.8; 1.1 | 21; 23; 20 |
| Also pings before gets of 256 KiB or more | 39; 58; 53 | 1.5 to 1.8; 1.0 to 1.2 | 16 to 28 | 50; 44; 52 | 0.5; 0.4; 0.8 | 19; 17; 19 |
| No slow machine: before | | | 0 | 33; 41; 36 | 0.2; 0.4; 0.1 | 14; 17; 15 |
| No slow machine: after | | | 0 | 32; 36; 39 | 0.1; 0.2; 0.3 | 13; 15; 15 |

**The wrong guess was that payloads cause the collapse.** In the model, small requests, probes, cancellations and their retransmissions sustain it alone: with pings but no ranking, the
machine receives half the bytes and still has a queue of seconds. The ranking ends the collapse, refunds shorten the tail, and pings halve the remaining queue and the wasted bytes.
Their gain in latency is within the spread of the runs, which draw different sizes of blocks.

| Other cases, three runs each | Before | After |
| --- | --- | --- |
| All machines at 22% of the speed, 100 clients: jobs per second | 8.9; 8.1; 8.9 | 10.1; 10.9; 9.4 |
| There: bytes stored on non-owners, % | 22; 34; 26 | 34; 28; 35 |
| 8 machines pause for 3 to 4.5 s and run for 2 s; 256 concurrent puts of 4 KiB: mean, ms | 1,251; 1,193; 1,051 | 398; 312; 333 |
| No slow machine: bytes stored on non-owners, % | 1.0; 1.0; 1.2 | 1.0; 2.1; 1.9 |
| The real wave on one machine, thousand jobs per hour | 392; 542; 453 | 484; 419; 424 |
| There: seconds that the virtual cores waited for their host, which the rate follows | 254; 128; 198 | 162; 220; 219 |
| There: hedged puts of 20,900; no ping was hedged | 151; 121; 171 | 231; 157; 192 |

**At full size**, one run each on the same machines, and together with other changes such as the control leader's verdicts on slow nodes: the p99 of echoes to storage machines fell from
1,336 to 125 ms, and the worst machine's TCP timeouts from 660 to 13 a second. Puts took 58 ms instead of 92, and 1.4% instead of 6.0% took over 410 ms. Gets took 28 ms instead of 30.
Abandoned attempts still had 254 KiB of puts and 208 KiB of gets per job, about 7% of the block traffic.

Not kept, or not built:

- **Hedging a ping after three times the median plus 15 ms.** Without a slow machine it put 2.7 and 3.7% of the bytes on non-owners. An owner now also gets the time of one transfer.
- **Pings before gets** gained nothing in the table.
- **Preferring a connected node as the replacement.** With connections that lasted two jobs, puts took 135 ms instead of 112, in single runs that lacked CPU time. It could save about one handshake per job.
- **Resetting the connection of an abandoned payload.** Wasted bytes were under a tenth of the slow machine's load in the model, and the next call would need a handshake.
- **The late answer of the abandoned call instead of a ping.** It would save three packets, but one slow disk would then rank its whole machine last.
- **Probes on the bulk connection.** Behind small payloads they would fail for a server that is alive.
