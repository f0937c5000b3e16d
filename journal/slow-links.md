# Elections on a saturated link

## Problem

At full size, groups that were left with two replicas changed leader up to 8 times while one node's link was saturated, and a
call took 42 s ([scale.md](scale.md)).

Reproduction: three metadata nodes in one network namespace, one of them killed, `bench metadata` with 300 sessions and 4,096
calls in flight, and `tc qdisc add dev lo root tbf rate 10mbit burst 16k limit 1500k`. The round trip rose to 2.2 s.

The guess was lost heartbeats. But with a queue of 100 KiB, which dropped a third of all packets, there was no election. The cause is
delay: a leader steps down after 12 ticks without a response, so with a round trip above 600 ms every new leader does.

## Options

| Option | Verdict |
| --- | --- |
| Priority for Raft's packets | It needs every queue on the path to honour the mark |
| No step-down | A leader that can send but not receive would stay permanently |
| A longer fixed timeout | Every failover pays |
| **Timeouts that grow with the measured round trip** | Chosen |

| Elections in 25 to 30 s | |
| --- | --- |
| Fixed timeouts | 7, 8, 3 |
| Scaled timeouts (two drafts of the estimator) | 0, 0, 0, 0, 0 |
| Scaled timeouts, as committed | 0, 0, 0 |

The cost: a leader that stops responding on a slow link is replaced up to 16 times later. A refused connection still starts the election early.

## Wrong turns

- The first version always echoed the last tick seen. Behind a one-way cut the echo stands still, which looks like a growing
  round trip and would delay the very election that is needed. Only a tick that has just arrived is echoed now.
- With scaled timeouts the simulator still had no leader after 40 s: with a round trip of 2.4 s, the two replicas' pre-votes
  crossed, and they split the vote three times. The lower replica id now wins such a tie.

# Block transfers on a client's slow link

## Problem

Eight writers behind 40 Mbit/s stored 8 to 12 MiB in 100 s, and sent 460 MiB. Three limits measured time instead of progress:
a server closed a connection whose request body took 10 s, a put failed after 60 s, and a late attempt was hedged, which added
traffic to the link that made it late.

## Options

| Option | Verdict |
| --- | --- |
| A smaller write buffer | 32 MiB stored 116 MiB, but it only moves the rate at which the same happens, and slows fast links |
| Timeouts that scale with a measured rate | There is no measurement before the first transfer ends |
| **Timeouts from the last progress** | Chosen. For a request, progress is `tcpi_bytes_acked` below the request's end; for a response, bytes of a body that has taken 100 ms |
| Any traffic on the connection as progress | A call to a hung disk would never time out beside healthy calls |

Progress alone makes all 64 blocks of the buffer finish together at the end, so a window also admits large transfers in order. It
shrinks only after a transfer that was still progressing at 2 s, so an outage or a hung node does not close it.

A progressing transfer is slow either at the node or at the client. Two hedges may test that; a quick success restores the allowance,
and otherwise one more is earned per 32 transfers.

| One run each, both directions limited by `tbf` | Data | Time | Sent or received |
| --- | --: | --: | --: |
| 40 Mbit/s, the eight writers | 140 MiB | 100 s | 457 MiB |
| 40 Mbit/s, 24 writers; `put` | 96 MiB | 69; 71 s | 313; 318 MiB |
| 40 Mbit/s, 24 readers; `get` | 96 MiB | 34; 32 s | 155; 146 MiB |
| 2 Mbit/s, 3 writers; 3 readers | 12 MiB | 190; 97 s | 44; 22 MiB |
| 256 kbit/s, one reader | 4 MiB | 392 s | 12 MiB |

A write needs three times its data. The excess of reads is hedges: a cancelled response that is already queued still crosses the link.

The last two rows first took 262, 102 and 847 s. Link probes speed up when a link looks bad, and had taken most of the slowest link.
A client whose transfers saturate its link now probes only one node.
