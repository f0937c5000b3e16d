# Many Raft groups over one log

## Problem

Every metadata call of the wave is one Raft commit or one ReadIndex, and the kernel holds a directory lock or the rename
lock while it waits. So the latency of one small call matters more than throughput. The same code had to run in a
deterministic simulator.

## Decisions

**A core without I/O under a thin driver.** `multiraft/core` takes inputs and asks an `Environment` for I/O. etcd raft
draws its election timeout from `crypto/rand`, which no seed controls, so followers never get its `Tick`: the core has
its own timer and calls `ForgetLeader` and `Campaign`.

**Entries are "stable" at once; only acknowledgements wait for the disk.** With `AsyncStorageWrites`, the library applies
only what is locally stable, and has an ABA race between appends and their responses. The core keeps retained entries in
memory, answers `MsgStorageAppendResp` immediately, and holds back `MsgAppResp` and `MsgVoteResp` (also to itself) until
fdatasync. A leader then commits with any two of three disks. The price is a recovery case: the database can be ahead of
the log. Reading the library's source showed one more message to hold: it sends `MsgVote` before the vote is durable and
can win without its own vote, so a crashed candidate could lead one term twice.

**Two segments, used alternately.** The first plan was many segments with per-group reference counts. One group without
a majority would have pinned the log of all others. Instead a switch restates every unapplied entry, which is normally a
handful, so a segment is self-contained after one Pebble flush.

**Snapshots by ingestion with range tombstones.** `IngestAndExcise` would remove keys from open Pebble snapshots, which
the GC mark relies on. Ingestion as a flushable is off, because it needs the write-ahead log.

**A refused connection starts the election.** Followers otherwise wait 600 to 1,000 ms. `BenchmarkFailover`: 137 ms from
the stop of a leader to the first read on its successor (mean of 6, on a machine with a load average near 200). A paused
or cut-off leader still costs the timeout.

## Measurements

`go test ./internal/multiraft -run XXX -bench .`: three nodes in one process with TLS on loopback and one virtual disk,
12 groups, 150-byte commands, a state machine that does nothing; an idle 32-core AMD EPYC VM. Medians of three
alternating runs, with the range where the conclusion depends on it. CPU time is that of all three nodes.

| | Callers | Calls/s | p50 | p99 | CPU per call |
| --- | --- | --- | --- | --- | --- |
| Propose | 1 | 2,025 | 476 µs | 848 µs | 684 µs |
| | 16 | 15,953 | 917 µs | 2.7 ms | 286 µs |
| | 1,024 | 242,777 | 3.6 ms | 13.5 ms | 35 µs |
| ReadIndex | 1 | 12,413 | 54 µs | 270 µs | 100 µs |
| | 16 | 45,539 | 264 µs | 1.7 ms | 95 µs |
| | 1,024 | 362,187 | 2.4 ms | 9.9 ms | 11 µs |

The floor of a commit is one overwrite with fdatasync (190 to 240 µs alone; here three nodes share the disk) and one
round trip (about 50 µs). A lone commit takes about 1.7 times that.

Each row below turns off one mechanism of commit ef5fffb:

| Mechanism | Measure | With | Without | Verdict |
| --- | --- | --- | --- | --- |
| A read asks only the follower that answered the last heartbeat first | 1 reader: p50, CPU | 54 µs, 100 µs | 122 µs, 249 µs | Kept. If that follower stalls, reads wait for the next tick, at most 50 ms |
| Appends that carry only the commit index wait for the next append or tick | 1 writer: CPU | 684 µs (683-757) | 967 µs (902-1,089) | Kept |
| Followers apply once per tick | 1 writer: CPU | 684 µs (683-757) | 811 µs (740-812) | Kept |
| Two read rounds in flight, not one | 16 readers: p50, CPU | 264 µs, 95 µs | 303 µs, 85 µs | Kept, for latency |
| Direct I/O for the log | 1 writer: p50 | 476 µs (464-530) | 528 µs (499-544) | Within the noise; no gain at 16 or 1,024 writers |
| The goroutine that produces a message writes it | 1 reader: p50 | 54 µs (48-54) | 39 µs (39-41) | No gain |

Together, the changes from 7c39072 to ef5fffb raised 1,024 writers from 79,126/s to 242,777/s and 1,024 readers from
175,500/s to 362,187/s. The table shows that neither direct I/O nor inline sending did that. What remains is that a
request no longer selects on the host's `Done` channel (one lock for all callers), that the executor hands off to a
long-lived goroutine, and that queued envelopes are merged. Those three were not measured apart.

`BenchmarkDiskReplacement`: an emptied node votes again in a group of two million 100-byte keys after 3.4 s (mean of 2,
load average near 160).

### In the wave, on a CPU-starved machine

`vulcan bench wave --scale 0.5` with 8 mounts at commit 0339755, while other work kept the load average between 108 and
224. Three alternating runs each. The load changed the rate by a factor of two between equal runs, so only the last row
is a clear result.

| Variant | Jobs/hour (thousands) | Mean lookup on the server (ms) | Mean log append (ms) | CPU of the metadata nodes over that of the mounts |
| --- | --- | --- | --- | --- |
| As committed | 368, 344, 173 | 2.9, 3.3, 4.8 | 1.7, 2.6, 4.5 | 0.57, 0.59, 0.56 |
| No direct I/O | 361, 244, 232 | 3.0, 4.0, 4.0 | 1.8, 2.6, 3.1 | 0.58, 0.55, 0.56 |
| No inline sending | 343, 261, 308 | 3.6, 4.6, 3.7 | 2.0, 2.7, 2.5 | 0.59, 0.56, 0.57 |
| No ReadIndex at all (unsafe) | 424, 338, 227 | 0.06, 0.04, 0.07 | 1.7, 3.3, 3.2 | 0.50, 0.50, 0.48 |

Direct I/O and inline sending stay, without a proven gain: relative to the log append time, lookups were 7 to 28% faster
with inline sending in each round, which is weak evidence.

The last row bounds what leader leases could gain: nearly all of a lookup's time on the server, and about 14% of the
metadata nodes' CPU time. They are not built, because N2 keeps clocks out of the read path. An untried way to get half of
the latency without a clock: the client asks a follower for its term in parallel with the lookup.

## Wrong guesses

- I expected goroutine wake-ups to dominate and wrote inline sending first. A woken goroutine runs next on the waker's
  own processor, which is probably why the hop cost so little. The shared channel was only 7% of a CPU profile, and is
  the likeliest cause of the threefold loss.
- Comparisons on a machine with a load average of 190 varied by a factor of three between equal runs of the
  microbenchmark. None of those is reported.
