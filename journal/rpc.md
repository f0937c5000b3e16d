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
