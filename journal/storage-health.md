# Judging storage nodes

## Problem

Only heartbeats decided whether a storage node held its copies. A node whose file system had shut down, or whose link
dropped large packets, stayed in. After three such disk failures 100 s apart, 12 of 200 saved files were unreadable.

## Options

| Option | Verdict |
| --- | --- |
| The node exits when its disk fails | Covers no network fault, a hung disk blocks the exit, and systemd restarts it into a loop of registrations |
| Pad the heartbeats | Tests one path, to the control leader, so that leader's bad link would condemn every node |
| Mounts report failed puts | An idle cluster learns nothing, and 2,500 loaded machines are poor witnesses |
| Nodes probe their disk and a few peers; the leader compares | Chosen. The verdict sets the existing `down` flag, so clients and repair need no new state |

The first three were rejected by reasoning, not built. Transfers of 4 MiB would cost each node 12 MiB/s each way. At 128 KiB
they cost 384 KiB/s, and still consist of full-sized packets.

Latency cannot tell a sick node from a loaded one, and neither can a comparison with the median, since a queue grows without
bound just above saturation. Throughput can: a loaded node is slow while it does its share, and a sick one while clients avoid it.

## Measurements

Six storage nodes in network namespaces, eight writers, default timeouts, one run each, on a 32-core machine with a load
average of 100 to 180. Calls are counted from 10 to 45 s after the fault. The writers pause 20 ms between calls, so this is not a saturating wave.

| Fault of one node | Named after | Calls | Longest call of the run |
| --- | --: | --: | --: |
| Killed | 5 s | 8,455 | 0.23 s |
| File system frozen | 12 s | 8,302 | 0.24 s |
| File system frozen for 0.6 s at a time | 21 s | 8,640 | 0.24 s |
| 1 Mbit/s | 21 s | 8,337 | 0.24 s |
| 30% loss, before the fix below | 35 s | 8,008 | 1.42 s |
| 3% loss, no added delay | Never | 8,071 | 0.31 s |

No call failed. A loss of 15% without delay was not named either. Added delay was not measured: the kernel lacked netem.

Three XFS shutdowns 100 s apart now leave 0 of 200 files unreadable. A healthy wave with 128 jobs on each of two mounts, eight times
the default, ran for 120 s at a load average of up to 380, and `status` named no node.

## What was wrong at first

- At 30% loss the node was named only after 35 s. Each change between "loaded" and "impaired" restarted the confirmation delay.
  With a timer for each, a second run warned after 17 s and marked the node down after 27 s.
- "No copy on any node" first counted every mark that no holder confirmed. A lossy node then reported 68 lost blocks that were
  not lost. The count now needs an answer from every holder, and none may know a later GC cycle, in which it could have swept the block.
- A process that crashes on its bad disk registers every few seconds, and so neither reached its heartbeat timeout nor was probed.
- On a failed disk Pebble retried its flush 1.9 million times in five minutes. A failed create now pauses.

## Loss that the probes could not measure

On separate machines a node with 40 ms of delay and 3% loss was named after 32 s. At their default MTU of 60,000 a test transfer has three segments,
and a link must lose five within its window. The warning probably came only because an audit started repair traffic 8 s earlier.

| Option | Verdict |
| --- | --- |
| Warn of the delay alone, as for metadata nodes | Every distant site would get a permanent warning. Not built |
| Sum the loss over a node's links | By calculation five losses in 8 s, which is just the threshold. Not built |
| After a lost segment or a doubled latency, add pings until the link carries 64 segments a second | Chosen. No threshold changes, and loss stays a warning |

In `wave-storage-delay` (MTU 65,000, on a loaded machine) the node was named after 10.9, 11.6 and 11.7 s. Before, it took 22.3 s once, and two
runs were stopped after 120 s without it. The cost is at most 64 small calls a second on each suspect link. It was not measured at full size.

[slow-storage-nodes.md](slow-storage-nodes.md) limits these pings and the transfers on slow links, and adds a faster verdict that starts no repair.

## Unhealthy without a fault

Hedged puts leave blocks on other candidates than their owners. Each audit found up to 1,524 of them in a healthy wave, and `status` was unhealthy
until they had moved. Dropping the problem or delaying it would have hidden real losses, and the holders' count of degraded blocks comes only
after their next pass. So the owner asks the holders before it reports an audit, and counts the blocks with three confirmed copies as handoffs.
They are a problem only if none arrives for a minute. `node remove` still waits for all requested blocks.

In a small wave with repeated GC cycles and one node paused for 0.15 s each second, 20 of 34 samples were unhealthy before and 0 of 35 after (one run each).
