# Renaming a file across shards in one commit

## Problem

The kernel holds one lock per mount during a rename across directories. In the wave that lock was 75% busy, and a
rename's p50 was 60 to 70 ms, of which 14 to 23 ms were its own two commits: the source's intent, then the decider's entry.

## Options

| Option | Verdict |
| --- | --- |
| The source's leader locks the name in memory and logs it in the background | Unsafe. Its successor does not know the lock, and a follower read would see both names |
| The same, and a new leader first asks every possible decider | One shard without a majority would stop the others at their next election |
| The decider's entry waits in its state machine for the source | It blocks every later entry of that shard |
| **Both shards log intents in parallel, and the commit follows the answer** | Chosen. CockroachDB calls this a parallel commit |

The decider's log still decides. What changes is that recovery may not simply abort, because the call may have returned.
It asks the source's log instead, and that entry must also stop a delayed prepare. A record per refused transaction could
never be deleted safely, so the entry ends the source's generation, as an abort does on a decider.

The decider plans with a prediction of the source's step, which costs one round trip. Without it the decider would not
know the generation or the source directory's mode and project, and a rename that fails with ENOENT or EACCES would change
the destination's mtime. Any surprise falls back to the sequential protocol, so only that one chooses errors.

## Measurements

One commit with and without staging, alternately, at a raised priority on the shared 32-core machine (load average near 50).

| | Sequential | Staged |
| --- | --- | --- |
| `ops --scale 0.25`, `rename_across_directories`, calls/s | 1,904, 1,718, 1,772 | 2,121, 1,373, 2,141 |
| Wave, thousand jobs/h | 496, 481, 483 | 523, 543, 569 |
| Its rename p50, ms | 50, 49, 55 | 36, 29, 28 |

On an otherwise idle machine, 0a9cda8 without staging against 8e15f68, which also has the RPC changes of
[metadata-latency.md](metadata-latency.md):

| | Sequential | Staged |
| --- | --- | --- |
| `rename_across_directories`, calls/s | 2,114, 2,489, 2,444 | 2,801, 2,992, 2,792 |
| Wave, thousand jobs/h | 503, 727, 728 | 711, 716, 577 |
| Its rename p50, ms | 27, 22, 23 | 19, 18, 20 |

The waves of 503 and 577 had a p99 above 2 s, probably from the host's disk. The others show no gain, and perhaps a loss of 2%:
by then the mount had shortened its lookups under the lock, and a staged rename costs one more log entry and call. Six more
pairs that changed only the staging met a busy host (436 to 708 thousand); the rename p50 was lower in all six, and the rate
higher in four. Staging stays for its latency, and for the rate when commits are slow.

The target for `ops`, 4,640/s, allows 1.7 ms per rename. With one caller on each of 8 mounts a staged rename takes 4.3 ms:
the kernel's two lookups under its lock 1.7 ms, the mutation 2.2 ms (1.8 on the server), and FUSE the rest. A log append is
only 0.33 ms of that; most is wake-ups, about 0.25 ms per hop between processes. The lookups alone use the budget.

## What went wrong

- Intents on the destination made its listing start over up to 16 times per page: in one pair of waves the longest listing
  of the run directory went from 191 to 438 ms. Ignoring the intents placed after the listing began is not linearizable,
  because the page may hold a change that followed such a rename's return. The leader now pairs a snapshot with its own
  record of which renames have taken effect.
- I expected the rate of `ops` to nearly double. Half of the time under the lock was never in the commits.
- Letting recovery abort a staged transaction, as a check of the tests, was first caught at seed 1,841 of
  `TestNamespaceIsLinearizable`, far beyond the default 150. `staging_test.go` scripts each such race.

Not staged: directory renames, which need a walk of the ancestors after their intent, and mkdir and link, which hold
no lock per mount. Unlink and rmdir were staged later ([metadata-cpu.md](metadata-cpu.md)).

## Times after an abort

Up to format 4, an abort restored only the mtimes of the decider's directories, because clients ordered states by ctime. Since format 3 they compare
the change count first, so from format 5 every intent records the times that it changed, and its abort restores both. That abort recalls the leases on
those inodes. A `stat` of a rename's source directory does not wait for the decision, because a directory that many jobs publish from always has
intents. So it can show the later times until the abort reaches its shard.
