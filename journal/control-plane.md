# The control plane

**Problem.** 600 storage nodes and 2,540 clients must learn of map and epoch changes quickly, without loading the control
group or losing their sessions when it fails over.

**Choice.** Renewals and heartbeats are long polls to the leader, whose replies carry map deltas. The leader decides from
memory and logs only changes. Changes are batched into versions 100 µs apart per watcher. Timers count ticks in which the
leader confirmed its majority, so neither a pause nor an election expires anything.

## Measurements

`go test ./test/scale -v -timeout 30m -storage-count 600 -client-count 2540 -file-count 20000 -idle-time 12s` (5 s in the
first run): 3 metadata and 600 storage processes, and 2,540 clients in one process, each with its own TLS connections and
session. The 32 vCPUs were shared with other work (load average 150 to 550), so times are upper bounds. One run each, not
alternated.

| | Renewal every 1 s | Every 6 s |
| --- | --- | --- |
| Start all nodes | 7.5 s | 7.9 s |
| Open all sessions at once | 7.9 s | 10.2 s |
| Idle control leader | 0.61 cores, 200 MiB | 0.30 cores, 207 MiB |
| Another idle metadata node | 0.05 cores, 110 MiB | 0.11 cores, 113 MiB |
| Idle storage node | 0.005 cores, 32 MiB | 0.003 cores, 32 MiB |
| A map version reaches every client | 0.30 s | 0.23 s |
| `vulcan gc run` | 4.8 s | 4.9 s |
| Everyone reconnected after SIGKILL of the control leader | 3.3 s | 3.4 s |
| The same after SIGKILL and restart of all metadata nodes | 6.4 s | 4.2 s |
| Sessions expired, and map versions caused, by both | 0 | 0 |
| Add 30 nodes and rebalance 60,000 small copies | 14.8 s | 17.1 s |

The failover figure includes up to 2 s in which the status call waits for the dead node's first heartbeat. `statfs` shared
that wait and could exceed the 3 s stall budget; it now waits 0.5 s. The longer renewal has one cost: after a leader is
paused or cut off, a client's session takes up to 6.5 s to reach the successor, which delays only the GC horizon.

## Failures on the way

- `vulcan status` was healthy for one tick after `node remove --force`, while groups still had the removed voter.
- A removed metadata node that still ran was refused its heartbeat, so it never received the map that told it to hand over
  the groups that it led. Found by reading the code after the first failure.
- `vulcan status` right after `cluster up` failed, because the first repair pass had not been reported. It now waits up to
  2 s for an unhealthy cluster.
- Marks are lost with their metadata node, and the next cycle waited ten intervals for a sweep that could not succeed. The
  leader now probes the marks of an unswept cycle.
- With a down timeout of 5 s, storage nodes on 87 machines with saturated links went down and up about 20 times in one
  `hotfile` run, each time a map version for every client. The map now waits 15 s, and only the status uses 5 s. The
  run was not repeated for this entry.

## Starved timers

A new leader restarts the timers of sessions (30 s) and of unresponsive storage nodes (1 min), but returned its role to the preferred leader after
12 s. With that node paused for 3 s of every 6 s, a dead session with a timeout of 20 s was still live after 100 s. The control group now
keeps its leader, and the session expired within 24 s (`TestG4SessionExpiresWhileOneNodeKeepsPausing`).

A longer minimum term would have to follow two configurable timeouts. The cost of keeping the leader is that one node may lead one group more
than planned. Leaders that each fail within 30 s still postpone expiry, as G4 requires.

## 10,000 sessions

Generators of 2,000 idle Go clients each shared five busy cores with the cluster. A process could have 20,000 descriptors, so `connectionLimit` began at 10,000 connections.

| Sessions | Leader's idle cores | Resident, MiB | Result |
| --- | --- | --- | --- |
| 2,000 | 0.16 | 249 | Healthy |
| 8,000 | 0.41 | 754 | After a map change and `gc run`, 658 elections in 4 minutes, and no recovery. An earlier run never reached 10,000 |
| 8,000, with the two changes below | 0.32 | 760 | No election |
| 10,000, likewise | 0.37 | 964 | No election, and no expired session |

Handshakes were a fifth of the leader's profile although no client started. The limit closed the only idle connections, which were those that had just
connected, and their clients dialed again. It now spares them, and at most 64 key exchanges are runnable. The two were not measured apart, the machine's other load
varied, and the later build has unrelated changes too. Each run was made once.

The limit's scan of all connections had been a quarter of the leader's time in an earlier test. It now samples 128. An LRU list would need a lock at every call.
Renewals and map deltas cost the leader about 40 µs per session and second, and 0.1 ms per session and version, so they were left as they are.
