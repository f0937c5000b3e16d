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
