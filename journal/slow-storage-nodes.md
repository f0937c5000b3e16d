# Slow storage nodes, probes and handoffs under load

## Problem

In [the wave at full size](wave-at-full-size.md), starved storage machines were declared impaired after 29 to 42 s and out after 45 to 52 s, and the repair
halved the rate. Healthy runs spent 160 to 560 KiB per job on handoffs. Reading the code gave four causes:

1. The only verdict was an impairment, which starts repair. It therefore needed a median of five probes, a low load, and 6 or 18 s of confirmation.
2. **The probes multiplied on the machine that was slow.** A machine with ten nodes has 120 probe links. Each sent 128 KiB both ways every second while it was slow, and
   64 pings a second after a doubled latency or a retransmission: by calculation up to 7,700 pings a second, at 0.15 ms of CPU time per packet.
3. A busy holder meant to delay handoffs for a minute, but the owners' audit requested them after every GC cycle, and any other pass took them along.
   A node that clients avoided took itself for idle.
4. For that audit all owners called all holders at the same moment, at 600 nodes by calculation about 400 each, mostly on new connections.

## Telling the clients

| Option | Verdict |
| --- | --- |
| A flag in the map | Each version is 3,140 responses from the control leader, by calculation over a second of CPU time on those machines. The flag would be stored, and an older leader would never clear it. Not built |
| Mounts report their latencies | They renew every 6 s, and learn nothing about a node that they avoid. Not built |
| Faster probes | More packets on every machine, for a gain of about 1.5 s. Not built |
| A bitmap in the responses to heartbeats, puts and gets | Chosen. No packet, log entry or map version, and 77 bytes at 600 nodes. It expires after 5 s |

The leader uses each link's latest transfer, including one in progress, and the median over a node's links. The verdict starts no repair, so it needs no confirmation.
Impairment is unchanged, and now sees a node without load: one that was only overloaded recovers first.

The first attribution discarded every peer whose own median was slow. With 55 slow nodes of 300 it condemned three healthy ones, because probe peers are neighbours on a ring and
share their slow peers. Nodes are now judged from the slowest on. If one of only three domains is slow, no node is avoided; puts need that domain anyway.

## Measurements

48 storage nodes in 12 domains and 24 mounts on an idle 32-core machine. Each mount saves 512 KiB ten times a second for 30 s. One domain's inbound link has 130 Mbit/s,
about half of its share, and a long queue. Three alternating runs, before the client's ping of [slow machines](hedging.md) existed. These mounts meet each node
twenty times as often as at full size, which favours the old version.

| | Before | Avoidance, probes and postponed handoffs |
| --- | --- | --- |
| Save: mean, ms | 17; 13; 12 | 10; 11; 9 |
| p99, ms | 85; 58; 50 | 37; 40; 36 |
| Longest, ms | 1,004; 1,544; 841 | 888; 843; 848 |
| Hedges | 370; 615; 596 | 322; 344; 275 |
| Nodes impaired | 4; 0; 1 | 0; 0; 0 |
| MiB that repair fetched during the run | 0; 761; 598 | 0; 0; 0 |
| CPU time of the whole run, s | 281; 201; 203 | 168; 179; 173 |

All four nodes were avoided after 2 to 5 s. They returned after about 12 s, and were avoided again within 3 s. The postponed handoffs still cost their bytes later, unless the blocks are deleted first.

**On one machine** the wave with 8 mounts ran at 566, 747 and 734 thousand jobs an hour before, and at 723, 764 and 808 after.

**The probes alone**, in the same cluster without clients, on a machine with a load average of 120 to 240. Old and new ran at the same time, once for each row.

| Into the four nodes of one domain | Before | After |
| --- | --- | --- |
| Packets per second without a fault, in two runs | 262; 1,288 | 36; 54 |
| Behind a queue of 50 ms: packets; MiB per second | 510; 1.7 | 294; 1.3 |
| Behind a queue of 500 ms | 191; 2.4 | 41; 0.8 |

So contention for the processors alone set off the pings. They now end at the first fast response, or after 128 segments without a loss, and a slow or avoided link gets none.
In `wave-storage-delay` the lossy node is still named after 10.8, 11.7 and 12.8 s, against 10.9 to 11.7 s. With 30% loss it took 7.1 s, and at 1 Mbit/s 7.9 s (one run each).
That scenario accepts any problem that names the node, and at a small scale the first GC cycle's does. These runs used the pattern `slow|impaired` instead.

**The first version lost** on the loaded machine, with a link of 30 Mbit/s: saves took 152 ms instead of 66, and repair fetched 186 MiB instead of 17 (one run each).
The transfers every second, 6 MiB/s, exceeded that link by themselves, so the four nodes became impaired as before. They are now frequent only until the median
agrees with the latest one, which delays the end of an impairment by up to 3 s. That run was not repeated. Its nodes also got only three puts a second, and a second
without a call released the handoffs.

## Handoffs

A busy node keeps them for 2.5 to 5 minutes, at random. A lower rate instead would spread the same work over the wave. An owner first asks without requesting repair.
It postpones only blocks with three confirmed copies in distinct domains, and confirms them again after each GC cycle and each change of the repair version.

Three further delays were built and deleted:

| Delay | Why it was deleted |
| --- | --- |
| Between changes of the repair version, an owner asked only every 2.5 to 5 minutes, and otherwise presumed handoffs | [`status` was wrong after a rack's pause](bugs/healthy-status-after-rack-pause.md), and a missing block was reported up to 5 minutes late |
| A holder waited 30 to 60 s if two copies might share a domain | The same bug. It cannot tell whether they do, so it now starts at once. With few domains that applies to most handoffs |
| Each offer of the rebalancing round waited up to 20 s for a slow node | [Drains stalled](bugs/drain-waits-for-slow-nodes.md) |

So cause 4 remains: under load, all owners call their holders after each GC cycle. The measurements above include the last two delays.

**At full size the first version moved more, not less.** No node was impaired and the slowest storage machine's echoes had a p90 of 0.2 s, with 48 to 120 nodes avoided; release 0.6.0 impaired 22 on the same machines. But repair fetched
690 KiB per job. A pause of 5 s between the set-up and the wave counted as idle, and a GC cycle fell into it. All nodes started all handoffs at once, opened 200,000 connections
and moved 25 GiB into the wave's first 12 s. Passes that waited for a slow owner then took the wave's new blocks along. An owner also asked only the first six candidates, and requested
repair for the few blocks that lay further back, which moved their whole groups.

So a pause must now last half as long as the load before it, up to 15 s for a holder and 45 s for an owner. Handoffs start in ten batches, skip the groups of a slow
owner, and omit the two rounds for degraded blocks. An owner asks all holders. This was not measured by itself, since it needs hundreds of nodes.

Two costs remain. A node that goes out needs a complete audit, so the owners then request all postponed handoffs beside its repair. And a new control leader starts without
verdicts, and restarts the down timeout: across two elections, dead nodes were marked down after 41 s.

## The node's own cost

A put takes 40 ms at the client, but little of that is in the storage node. In a wave on 21 separate machines, with 6 storage machines of 10 nodes:

| In mid-run | Five machines | The sixth |
| --- | --- | --- |
| From the arrival of the payload until it is durable | 1.3 to 3.3 ms | 12.6 ms |
| Wait for admission, per call | Under 0.002 ms | 0.008 ms |

So 0.6.0's admission is no regression here (K136). The path has no timer and one sync per batch. A profile of one node had 193 samples and no hot spot: writes 11%, syncs 9%,
hashing 8%, the index 8%, the scheduler 8%, and receiving with TLS 15%. An abandoned put whose payload has arrived is still written, since that saves its handoff.

An idle node took 6.6 to 8.0 ms of CPU time and 196 to 199 context switches a second. Without the poll of an only disk's usage it takes 5.8 to 6.9 ms and 154 to 164 (three runs each).
Ten such nodes then use 1.6% of four cores, so the other timers and the regular test transfers stayed.
