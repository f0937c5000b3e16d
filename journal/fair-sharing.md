# Fair sharing

## Problem

In 0.5.0 one client's 4,096 concurrent creates delayed another's save by seconds, and so did 16 large writes on the saver's own mount. Admission
was fair only beyond 4,096 running calls, and by connection. A mount's buffers and bulk connections were first come, first served.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| The scheduler | Hierarchical start-time fair queueing over user, client and class, in `fairqueue`. A flow that starts to wait goes first | Deficit round robin makes a light flow wait for a whole round |
| How a call names its user | The high half of the call id, which old servers echo and old clients leave at 0 | A longer header needs a new protocol version. A message field is unknown until the message is decoded |
| How many calls run | A window that keeps the median latency near twice that at low load, while one flow could delay another | A fixed limit suits one disk only. A short window at all times halves a saturated node's rate |
| Where caps are enforced | In the clients, with shares from the control leader | A part of the cap per node: 100 MB/s over 600 nodes is one block per 25 s. A wait on a server also runs into hedges and timeouts |
| Small transfers | A side connection, only if the main one has a large transfer | A permanent second connection doubles 1.5 million connections |

The rejected options were reasoned, not built.

## Measurements

An idle 32-core AMD EPYC virtual machine, on tmpfs. Each metadata node had one core, the four storage nodes one, and the mount two, with `tbf` at
1 Gbit/s. A caller saved 4 KiB and ran `ls -l` every 10 ms. "Off" is the same commit without admission, side connections or the buffers' reserve.
The ranges are over three runs, or nine for "off". Times are in ms.

| Load | Window | Save: median | p99 | `ls -l`: p99 | The load's rate |
| --- | --- | --- | --- | --- | --- |
| None | | 3.1 to 4.2 | 5 to 8 | 2 | |
| 4,096 creates of another client | Off | 35 to 157 | 361 to 1,321 | 47 to 429 | 14,200 to 18,100 files/s |
| | At least 8 mutations per core | 8.4 to 9.6 | 38 to 45 | 7 to 11 | 7,100 to 8,000 |
| | **4** | 6.1 to 6.9 | 23 to 33 | 5 to 10 | 6,600 to 7,500 |
| | 2 | 5.9 to 7.7 | 21 to 31 | 3 to 8 | 5,100 to 6,700 |
| 16 large writes on the mount | Off | 118 to 2,122 | 1,344 to 3,417 | 16 to 26 | 121 to 124 MB/s |
| | On (nine runs) | 15 to 17 | 31 to 56; longest 88 | 7 to 9 | 122 to 124 MB/s |

The window alone left the p99 at 4 to 6 times the idle one, and a lower minimum gained little; see [Pacing](#pacing). **The protection halves the
saturating user's rate,** because Raft batches shrink. So a lone user, or similar clients of one user, get 50 ms of further queueing.

`vulcan bench wave --scale 0.5` on 4 mounts gave 406, 481, 680, 676, 682 and 652 thousand jobs per hour off, and 656, 604, 660, 642, 707 and 682 on, in alternating
pairs. The host disturbed the first pair of each. The means of the others are 672 and 673. An uncontended call spends 0.35 µs in the window.

`vulcan-faulttest run SCENARIO --scale 0.1`, on a shared machine with a load average of 60 to 80 on 32 cores. No job failed.

| Scenario | Runs | p99.9 of all calls, ms | Longest call, ms |
| --- | --- | --- | --- |
| `wave-healthy` | 2 | 51, 54 | 76, 79 |
| `wave-peak-kill`: two storage nodes and a metadata node | 2, and one on disk at scale 0.15 | 918, 1,036; 729 | 1,091, 1,098; 1,162 |
| `wave-restart` | 1, of nine waves | 31 to 322 | 613 |
| `wave-runaway` | 2 | 222, 274 | 472, 443 |

The steps for the save beside large writes, on a loaded machine with one run each:

| Step | Median | Longest |
| --- | --- | --- |
| Before | 4,473 | 4,591 |
| A reserve of buffer space, and a side connection | 37 to 42 | 843 to 1,131 |
| An upload window of 1 block while round trips are long | 19 | 308, and the link carried 91 MB/s |
| The same with 2 blocks | 25 | 1,759 |
| 4 blocks, a push of dropped segments and an early dial (three runs) | 24 to 28 | 63 to 181 |

## Pacing

A mount saved 4 KiB and listed a directory beside 300 steady clients, first without and then with the 4,096 creates. Each row is one run of 7 s
on the idle machine. `vulcan limit` stood in for a pace, to find the curve before building one.

| Cores per node | Variant | Creates/s | Save's p99, ms | `ls -l`'s p99, ms |
| --- | --- | --: | --- | --- |
| 1 | The window alone | 5,389 | 11 to 35 | 2.6 to 16 |
| 1 | `GOGC=1000` | 6,140 | 6.5 to 36 | 1.9 to 12 |
| 1 | `GOMAXPROCS=4`, so that the kernel preempts background work | 8,125 | 12 to 83 | 2.4 to 26 |
| 1 | A cap | 2,002 | 7.8 to 17 | 2.1 to 5.1 |
| 1 | A cap | 467 | 5.8 to 7.5 | 1.7 to 2.2 |
| 4 | The window alone | 22,649 | 5.7 to 18 | 1.8 to 4.7 |
| 4 | A cap | 15,732 | 7.8 to 19 | 1.9 to 3.4 |
| 1 | **Pacing**, three runs | 1,149 to 1,200 | 18 to 17; 16 to 21; 14 to 17 | 6.4 to 4.7; 8.0 to 6.8; 4.0 to 4.9 |
| 4 | **Pacing**, two runs | 4,801; 4,757 | 8.0 to 8.7; 8.9 to 19 | 3.0 to 3.4; 2.6 to 5.5 |

The earlier guess, that Go's collector causes the tail, was wrong: a tenth of the collections changed nothing. More processors made it worse, probably because they
also raise the window's minimum. Only a lower rate helped. The host delayed the machine far more during the last two rows, which raised the p99 without the creates too,
so their ratios flatter the result. The caps suggest 1.3 to 2.1 times on a quiet host.

Pacing costs that client three quarters of its rate, so it must not reach the wave, whose users are heavy too. It therefore depends on the queue of one client and class,
which a machine's jobs do not fill. A user who spreads the same load over many clients gets only the window. The pace is a fixed rate per core. One that follows the node's
latency would be far lower on disks that take 1 ms for a sync. If all 4,096 creates of 4 KiB go to one directory on a node with one core, 108 files a second remain, and none fails.

## A storage node's incoming link

The kernel buffers whole payloads before the server admits them, so TCP divided the link by connection. Now a client asks for a turn first, but only
while the server's replies say so, which spares an uncontended put the round trip. The turn is the put's ticket in the window. A smaller receive
buffer would need no new frame, but it cannot hold back a payload that fits it, and a zero window for 10 s closes the connection.

A user with 4 clients wrote beside one with 40, to three nodes with links of 400 Mbit/s. Each row is one run on a loaded machine. The links stayed full.

| Step | The first user's share with files of 4 MiB | Of 128 KiB |
| --- | --: | --: |
| Before | 8% | 20% |
| Turns once a payload has waited in the window, or a small one has taken 10 ms | 8% | 46% |
| Turns have their own latency at low load, measured only while no payload arrives without one | 6 and 10% | |
| Turns also once 8 payloads arrive at once | 53% | 47% |

The window had taken the latency of a burst's first put for that at low load, although 80 other payloads shared the link. It then grew until nothing
waited. An earlier attempt, with a separate call for the turn, probably failed for the same reason. A user with a single client got 9 to 24% in the second step,
because a client keeps only 2 to 4 blocks in flight on a slow link.

## What went wrong

- Few bytes in flight do not keep the interface's queue from overflowing: BBR filled it with three flows. The long saves were dropped segments and SYNs.
- The first controller decided every 5 ms from all finished calls. Under a latency of 20 ms it oscillated. It now judges only the calls that began under the present size.
- The latency at low load followed the load: a node's follower work delays even an empty window, so its standard rose from 0.7 to 30 ms within 5 s. It now rises slowly while shared.
- A get ended when its handler did, so a saturated link was invisible. With several users it now ends at the client's acknowledgement. On links of 150 Mbit/s, a user
  with one mount beside one with three went from 29% of the bytes to 32% and 39%, in single runs.
- `Overloaded` also reports permanent conditions, such as the limit of sessions. Only an admission refusal may restart a call's timeout.
