# Hot blocks

**Problem.** Thousands of mounts read one reference in lockstep, so at each instant they all ask the same three nodes.

**Set-up.** `vulcan bench hotfile --scale 0.125`: a cold file of 32 MiB, 8 blocks. 120 storage nodes on 30 virtual
machines, and 510 mounts on 51 machines of 2 cores. The machines' network runs in user space, and their speeds differ by
up to a factor of 2. Times are to the last reader, one per run.

The first design was a tree of pending fetches. It failed with 2,540 mounts, and [a queue for complete sources](#the-queue)
replaced it.

## Options

- **Mounts serve mounts.** An owner sends each reader to an earlier one, two readers per source. The source may still
  be fetching, so the tree forms in one round trip and needs no tracker other than the owner.
- **Cache nodes.** An owner sends its n-th reader to the √n-th of a sequence of storage nodes, which reads through.

| Links | Readers | Mounts serve mounts | Storage bytes per byte read | Cache nodes | Storage bytes per byte read |
| --- | --- | --- | --- | --- | --- |
| Not capped | 510 | 3.7, 2.7, 3.6, 4.3, 3.4 s | 0.005-0.015 | 8.9, 7.7, 7.5 s | 1.5-1.8 |
| 200 Mbit/s | 510 | 7.5, 6.9, 8.3 s | 0.012-0.022 | Stopped after 70 s, set-up included | |
| 200 Mbit/s | 51, one per machine | 6.2, 7.2, 6.5 s | 0.11 | 11.8, 11.9, 11.0 s | 1.8-2.0 |

One machine's ten mounts alone take 2.0 to 2.4 s without a cap. One reader alone takes 0.25 to 0.4 s, and 1.5 to 1.8 s
with the cap. Mounts win everywhere and are the default. Cache nodes can at best spread the load over the storage
nodes' links, of which there are a quarter as many as readers. They remain for Go clients, which do not listen, and for
`mount.disable_peer_serving`.

## What went wrong

**The first version did nothing: 12.9 and 9.7 s, with 1.7 storage bytes per byte read.** A reader deep in the tree waits
for its ancestors. To the client that looked like a slow owner, so it soon hedged, and its third attempt
read directly. Congestion then made every other get look stalled as well. Latency cannot tell a busy server from a paused
one. Three changes went in together, and their gains were not separated:

1. A late call sends a probe on the connection for small calls. It is hedged outside the budget only if the probe fails
   or 4 s pass. A reader that follows a redirect probes its source and is not hedged, so a paused mount costs its two
   readers a retry, not its whole subtree.
2. The first estimate of a call's latency grows with its size. It had been 10 ms for 4 MiB.
3. Only a machine's first reader joins the shared tree, and the others read from their own machine.

**Counting arriving bytes as a sign of life was reverted.** On a saturated link probes time out too. With this and a
stall limit of 10 s, cache nodes wasted less (1.5-1.7 bytes per byte) but took 13.6-16.4 s, and 510 mounts took 10.1 and
10.4 s. Those hedges had been moving readers off the busiest links. The other part of that trial stayed: a write that no
node has acknowledged is not hedged at first. Before, a mount hedged 310 times in 385 puts, on capped and
uncapped links; in the trial, 9 times in 72.

**Range reads were left out, on the guess that they spread over a reference's blocks.** With 2,540 mounts and small
references they do not: in the wave one block took 7,900 gets a second. A range cannot be redirected, since no known mount
has it. Above 1,024 range reads in 5 s the owner now tells its readers to fetch the whole block. A threshold of 64 would
also trigger with 8 mounts on a reference as large as their cache, at 64 times the bytes per miss. A reference that is both
this hot and larger than the cache still pays that price. This change has unit tests and no measurement of its own.

## Targets with the tree

| Target | Result |
| --- | --- |
| All mounts within 3 times one machine's mounts | Met without a cap: 1.7 at the medians. With the cap they take 4.9 times one reader |
| At most 1.1 fetches per block and mount | Met: three machines received 1.000 to 1.004 bytes per byte missed. Abandoned transfers are not counted |
| Busiest storage node at most twice the mean | Missed: 12 to 21. The nodes serve about 20 to 60 blocks in all, which cannot spread over 120 of them |

With the cap the floor is about 2.4 s: 8 blocks and 6 hops of 0.17 s. A block is forwarded only when it is complete, all
8 share each link, and the mounts that start first are sources for every block. Forwarding verified ranges, or asking for
the blocks in a different order on each mount, should close part of that gap. Neither was tried.

## The queue

**Problem.** In the full-size wave, reads of a reference took up to 53 s.

**Set-up.** 2,560 mounts on 64 machines of 2 cores, 3 metadata nodes, and 60 or 180 storage nodes, 4 per 2-core machine.
`vulcan bench wave --scale 0.03125 --jobs 5120 --jobs-per-mount 2`. Each row is one run. With 60 nodes the storage machines are
saturated by the wave's puts alone, so only the rows with 180 show the tail of hot blocks by itself.

**Diagnosis.** The first guess was that failed sources sent whole subtrees back to the owners. That is true of `hotfile`, where
6,864 sources failed and one owner served 4.8 GiB. In the wave only 328 failed. There the 140,000 gets made 1.27 million hedges and
1.78 million failed attempts, and the owners' machines dropped up to 93,000 connections from their listen queues. After the first
change below, half the CPU of the one storage node that was profiled still went to TLS handshakes. From the code, the loop is:

1. Every mount dials the same owner, which falls behind with its handshakes.
2. Calls that wait for the dial count as load, so a mount dials up to four bulk connections, and a fifth for a probe.
3. The probe times out, so the owner counts as paused. The get goes to the other owners, which fall behind too, and then to the
   seven other candidates, twice a second.
4. A get that reaches its third attempt refuses redirects, and takes 4 MiB from an owner.

| Storage nodes | Version | Jobs per hour | Longest read | Hedges of gets, puts | MiB from the busiest node |
| --: | --- | --: | --: | --: | --: |
| 60 | Tree (0.1.0, 4 s leases) | 139,000 | 105 s | 1,273,000, 107,000 | 1,473 |
| 60 | Queue | 226,000 | 51 s | 384,000, 128,000 | 1,061 |
| 60 | And one dial at a time, at most two prompt hedges, blocks that stay hot, and shared leases | 353,000 | 16 s | 77,000, 78,000 | 538 |
| 180 | Tree, with shared leases (87c397f) | 318,000 | 23 s | 172,000, 31,000 | 2,624 |
| 180 | All of the above, and early hedges for a tenth of the calls | 406,000 | 3.7 s | 11,000, 12,000 | 118 |

The changes of the third row were not measured separately, nor was the last one. In the last row the longest metadata call
also took 3.7 s, and the client machines that were sampled ran at over 90% of their CPU. No job failed in any run.

**Design.** A mount becomes a source only when it reports the whole block, and readers wait at the owner for a free slot. A slow
source therefore delays at most four readers and gets less work, where in the tree it delayed its subtree. The price is two small
calls per hot block, and a little more code. The circuit breaker for unreachable peers is gone.

- A free slot goes to a random waiter, which gives each block of a file other early sources. It stands in for a different
  block order per mount, and was not measured against arrival order.
- An owner refuses a hot range, instead of serving it with a hint. With a rate limit alone the busiest owner still served about that
  rate throughout the wave, so a block with 16 transfers stays hot.
- Forwarding verified ranges was not built. It would make a reader depend on an unfinished fetch again.

| `hotfile`, seconds to the last reader | Tree | Queue | One machine alone, with the queue: median (range) |
| --- | --- | --- | --- |
| 32 MiB, 2,560 mounts, 60 nodes | 56 | 21, without the changes to dials and hedges | |
| 32 MiB, 2,560 mounts, 180 nodes | | 13.5 | 12.2 (6.3-19.1) |
| 32 MiB, 640 mounts, 180 nodes | 5.5, 6.0, 5.7 | 5.5, 5.5, 5.7 | 2.6 (1.7-4.7) |
| 1.5 GiB, 64 mounts on 64 machines, 180 nodes | | 22 | 13.6, one run |

With 640 mounts the tree had not collapsed, and the queue gains nothing. Mounts received 1.000 bytes per byte missed, not counting
abandoned transfers: at most 63 in 20,480 with 180 nodes.

**No node above twice the mean in each second is missed.** On the 1.5 GiB file, which has 2.1 blocks per node, the busiest node
served 20 to 40 MiB in a second and the mean was about 3 MiB. Readers in lockstep pass 17 blocks a second, so at most 52 of the 180
nodes can serve in any second, and a node serves whole blocks of 4 MiB. Meeting the ratio would take more traffic from storage, not less.

**Cost on one machine.** 6 storage nodes, 32 cores, alternating runs. One run of the tree is left out of each series, for a busy host
and for a cold start.

| | Tree | Queue |
| --- | --- | --- |
| Wave with 8 mounts, thousand jobs per hour | 548, 484 | 488, 498, 499 |
| `hotfile`, 8 mounts and 256 MiB, s | 0.49, 0.50 | 0.57, 0.53, 0.54 |
| `hotfile`, 64 mounts and 64 MiB, s | 0.99, 1.01 | 1.10, 1.09, 1.05 |
| Cold stream, MB/s, second series | 999-1,138 | 919-1,085 |
| Cold random 64 KiB reads, MB/s, second series | 578-635 | 482-655 |

`hotfile` on one machine is about 8% slower. The other ranges overlap.

## A file larger than the caches

32 mounts on 8 loopback addresses, each with a cache of 128 MiB, read 1 GiB (256 blocks) from 12 storage nodes on one loaded machine. A mount keeps
only a few blocks behind its position, so many of the sources that an owner names have evicted the block. Each has four slots, so one such source
could use up a reader's three failures and send it to a cache node. A reader now reports the eviction, and the owner drops that source's slots.

| Storage bytes per byte read | Simultaneous start | Starts within 5 s | Reads over 0.5 s, in the latter |
| --- | --- | --- | --- |
| Before | 0.20, 0.17, 0.14 | 0.30, 0.32, 0.28 | 0, 1, 1 |
| Slots dropped | 0.13, 0.15, 0.15 | 0.25, 0.25, 0.28 | 23, 7, 15 |
| And no wait if no transfer may be in progress | 0.12, 0.11, 0.12 | 0.27, 0.21, 0.19 | 1, 0, 0 |

The second row stalled for 1 to 2 s, because readers waited for slots that nobody would free. The stale slots had been what ended those waits.
Mounts fetched 1.000 bytes per byte in all runs. The total times, 5 to 15 s, followed the machine's load. Only the first two rows alternated.
