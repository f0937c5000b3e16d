# Deterministic simulation

## Problem

The rare races (a lost disk during a membership change, a GC cycle against a sleeping writer) need millions of
interleavings and a way to replay one. A run on real processes gives neither.

## Options

| Option | Result |
| --- | --- |
| The whole node under `testing/synctest` | Not tried: it has fake time, but the Go scheduler still picks the interleaving. |
| Models of the protocols | They would not have found the bugs below, which were in the code. |
| **State machines on an event queue, and sequential drivers as coroutines (`iter.Pull`)** | Chosen. The Raft core, log and Pebble, the namespace and control state machines, the transaction driver, the GC cycle, the block store and the sweep run unchanged. |

Pebble has background goroutines, but what a crash leaves of it depends only on the flushes, which the simulator
schedules. `MemFS.CrashClone` with a percentage of unsynced data iterates over a map, so it is not deterministic; the
simulator tears the Raft log's last write itself. A run covers about 25 simulated seconds and costs 0.2 to 0.5 s of CPU.

## Bugs found

- **The first GC cycle reclaimed open files (G3).** Shards started at epoch 0 and sessions at epoch 1. Whatever was
  replaced or unlinked before the first cycle retired below the first fence, although a live session could have it open.
  Seeds 584 and 672 of `gc` showed it. An earlier run of 1,000 seeds had passed. Both now start at `base.FirstEpoch`.
- Six ways in which a group stayed without a leader or a replica stayed unverified: see `disk-loss.md`.

A fix changes the timing of every run, so a seed that passes afterwards proves little. The G3 bug has a test of its own.

## Planted bugs

Each was applied alone to a temporary clone. A run stops after five failures, so the counts are approximate rates.

| Planted bug | Scenario | Failed seeds | Violation |
| --- | --- | --- | --- |
| No fsync before a put's acknowledgement | `gc` | 8 of 10 | A saved block has 2 copies after a crash |
| No GC fence | `gc` | 5 of 19 | A commit adds a swept block |
| A dedup put does not raise the stamp | `gc` | 10 of 10 | A sweep deletes a saved block |
| The sweep ignores stamps | `gc` | 10 of 10 | A sweep deletes a saved block |
| Reclamation ignores the fence (G3) | `gc` | 8 of 10 | An open file is gone |
| The horizon ignores a session that has not reported (G4) | `gc` | 7 of 13 | A live session is fenced |
| A rename in two steps: lookups ignore intents | `namespace` | 6 of 39 | Not linearizable |
| A namespace read without ReadIndex | `namespace` | 5 of 532 | Not linearizable |
| ReadIndex answers at once | `raft` | 7 of 27 | A stale read |
| ReadIndex trusts a leader lease | `raft` | 5 of 126 | A stale read |
| No fdatasync of the Raft log | `raft` | 10 of 10 | One term is led twice |
| Raft acknowledges before the write is durable | `raft` | 6 of 42 | Two increments return one value |
| A segment is reused without a flush | `raft` | 6 of 12 | Recovery lacks entries |
| A checkpoint omits unapplied entries | `raft` | 6 of 205 | Recovery lacks entries |
| An emptied node reuses its initial replica id | `raft` | 7 of 47 | A group never converges |
| A copied directory is treated as intact | `raft` | 5 of 323 | Two increments return one value |
| No vote floor | scripted | the one test | A shorter log is elected |

"Two copies instead of three" and "a client that skips verification" are in the production client, which is not
simulated. They are left to the fault harness.

### What the planted bugs showed about the simulator

- The last two rows survived 300 seeds at first, and the scripted test of the vote floor passed without the floor. Old
  disks were so old that a peer always recognized them. The simulator now also restores a copy that is at most 200 ms old.
- The read without ReadIndex failed in 1 of 300 seeds, because a writer leaves a deposed leader before it can read from
  it. A read-only client raised that to about 1 in 100. The quick set of 12 seeds would usually miss it.
- The early acknowledgement caused a storm of messages that outlasted the test's timeout. A run now has a limit on events.

## Long run at release 0.3.0

Seeds 1 to 10,000 of each scenario that existed at commit 6082b9f had no violation.
