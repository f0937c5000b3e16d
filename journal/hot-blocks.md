# Hot blocks

**Problem.** Thousands of mounts read one reference in lockstep, so at each instant they all ask the same three nodes.

**Set-up.** `vulcan bench hotfile --scale 0.125`: a cold file of 32 MiB, 8 blocks. 120 storage nodes on 30 virtual
machines, and 510 mounts on 51 machines of 2 cores. The machines' network runs in user space, and their speeds differ by
up to a factor of 2. Times are to the last reader, one per run.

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

## Targets

| Target | Result |
| --- | --- |
| All mounts within 3 times one machine's mounts | Met without a cap: 1.7 at the medians. With the cap they take 4.9 times one reader |
| At most 1.1 fetches per block and mount | Met: three machines received 1.000 to 1.004 bytes per byte missed. Abandoned transfers are not counted |
| Busiest storage node at most twice the mean | Missed: 12 to 21. The nodes serve about 20 to 60 blocks in all, which cannot spread over 120 of them |

With the cap the floor is about 2.4 s: 8 blocks and 6 hops of 0.17 s. A block is forwarded only when it is complete, all
8 share each link, and the mounts that start first are sources for every block. Forwarding verified ranges, or asking for
the blocks in a different order on each mount, should close part of that gap. Neither was tried.
