# RPC

## Problem

A wave job makes on the order of a hundred small calls, and the cluster moves 70 GB/s through the same layer, all under TLS.
Measurements made before the project (two processes, 7 cores each, loopback) gave, per small call with 256 in flight, 13-15 µs of
CPU for framed TCP and 90-104 µs for grpc-go, and 23 + 26 KiB against 96 + 68 KiB per idle TLS connection. At 2,540 x 600
connections that is 71 GiB against 238 GiB. So the layer is our own; we did not repeat the gRPC measurement.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who writes to the socket | A writer goroutine per connection costs a wake-up per frame. A caller that writes by itself blocks on a paused peer, past its deadline. | The caller encrypts into a queue and tries one non-blocking write. A background goroutine takes only what the kernel refused. |
| Cancelling a 4 MiB put | Closing the connection fails its other calls, and hedging cancels often. | A frame is queued whole or not at all. Flow control is a wait for room before the frame starts. |
| Bulk data delaying small calls | Interleaved chunks on one connection, or separate connections. | Separate connections: one for small calls, up to four for bulk, one for Raft. A bulk connection decrypts on one core, hence four. |
| Raft messages | Unary calls were the first plan. They double the frames and reorder appends, because handlers run concurrently. | One-way messages, handled on the connection's reader. |
| Streams | Server push for lease recalls and map changes. | None. Long polls and paged calls cover both. |
| Host names in certificates | Per-host names tie a certificate to an address. | One fixed name. Peers are authenticated by role, and each method names the roles of its callers and servers. |

## Batching on a busy connection

`go test -bench SmallCall ./internal/rpc`, 256 callers on one connection, both ends in one process, ns per call, three alternating
runs. The 32-core machine had a load average above 50 from other work, so these are rough.

| Version | GOMAXPROCS 8 | GOMAXPROCS 32 |
| --- | --- | --- |
| Combine only the frames that arrive during a write | 8,319, 10,438, 16,130 | 11,076, 18,488, 19,179 |
| Also yield once before the write, with 8 or more calls in flight | 8,832, 7,665, 16,644 | 10,547, 15,853, 17,155 |
| The first version again, in a second series | 14,971, 14,886, 11,473 | 18,553, 20,778, 19,196 |
| Yield, and read through a 256 KiB buffer | 12,247, 11,727, 8,157 | 17,174, 11,646, 17,488 |

The guess was that writes dominated. The yield alone gained little, because crypto/tls reads about one small record per system
call, and the reader was the bottleneck. Both together won every pair of the second series, by 7 to 44%.

## 1.5 million first contacts

2,540 mounts connect to 600 storage nodes. At full size, handshakes were 31% of the storage nodes' samples during the wave ([wave-at-full-size.md](wave-at-full-size.md)).
One costs a storage machine about 0.6 ms in the node, and there 0.15 ms for each packet.

| Change | Before | After | Measured with |
| --- | --: | --: | --- |
| Handshake messages carry the ACKs (`TCP_QUICKACK` off on the listener, and before and after `connect`) | 10.0 packets | 7.0 | A capture of 800 connections on loopback |
| The check of a busy link visits only connections with a call | 6% of the mounts' samples | Not among the 130 largest entries, so under 2.5% | Profiles at full size |
| Side routes are dialed in advance only if an eighth of the routes have a large transfer | After any 200 ms | | See below |
| The pause after an advance dial applies to its host | 155 to 201 of 550 fast nodes in 30 s | 550 | `TestSlowHostsDelayOnlyTheirOwnNodes`, on a simulated clock |

**Side routes.** The first limit was one route in 32. With 200 nodes on an overloaded machine, that still caused 173 of the mounts' 311 further dials in 160 jobs, and 19 calls dialed one on demand.
The limit of 8 was not measured. The cost: behind a saturated link in a large cluster, a small call that meets a busy node dials itself, and a dropped SYN takes 1 s.

**Advance dials.** At full size, a mount had about 420 of its 600 connections when the wave began, 35 s after its start. In the last 8 s of that it had opened only 6 a second, while the median storage
machine had idle cores. The explanation is that mounts which dial in turn gather at the slowest machine, so that all machines get its rate. Now a host's pause is twice its dial's duration
times the number of hosts, so a mount has up to half a dial in flight instead of a third. In a queueing model of 2,540 mounts, 57 hosts with 1,200 handshakes a second and 3 with 250,
a mount had 461 connections after 30 s instead of 179. The median dial of a slow host took 1.8 s instead of 1.2 s, since each mount's first one is not paced.
The total work is unchanged: it ends sooner after a start.

**The CPU time of a handshake is flat.** `BenchmarkFirstContact`, both ends and one call of 32 KiB, on a machine with a load average of 85, in two runs:

| Variant | CPU time, ms | Verdict |
| --- | --- | --- |
| As shipped: X25519 with ML-KEM | 3.25; 3.42 | |
| No session tickets | 3.10; 3.16 | Not kept. The ticket doubles as the last ACK, and further connections resume |
| P-256 with ML-KEM | 2.97; 3.25 | Within the noise |
| X25519 alone | 2.49; 2.88 | Not kept. ML-KEM is a fifth of a handshake's samples at full size, and without it a quantum computer could decrypt recorded traffic |
| Resumption | 2.45; 3.14 | It still exchanges keys |

A cache of verified certificates cannot help, because each process meets each peer once. A connection that has carried a large record keeps 50 KB of heap and 8 KB of stack at each end.
Keepalives were at most 0.1 per job. A sparse call takes 3 packets, which is TCP's minimum.

**Still open.** A mount opens about 100 further connections in 24 jobs. Many are probably for `storage.Probe`, which cannot share a bulk connection without mistaking a queue for a stall.
