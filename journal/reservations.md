# Errors that reach `write`

## Problem

Release 0.3.0 checked quotas and space when a file was saved, so the error reached only `close`. Python's `print`,
Perl and the shell ignore that result: over a quota of 1 MiB they exited with 0 and left empty files. An open or
unlinked file counted for nothing, so one writer filled a cluster of 400 MiB under a quota of 10 MiB. An outage longer
than `client.timeout` lost output in the same silent way.

## Quotas

The options were compared by their number of calls. Only the last was built.

| Option | Cost | Verdict |
| --- | --- | --- |
| A logged reservation per writable open | One more Raft entry and round trip per file | The wave writes small files |
| One authority per project | A commit lands on another shard, so its bytes count twice until the next report | A second file gets a false `EDQUOT` |
| A fixed share of the headroom per shard | No call between shards | One file could use only that share |
| An untracked grant in the reply, then reservations in the memory of the inode's leader | None for a small file; one unlogged call per doubling, and per 64 MiB | Chosen |

A `LOOKUP` does not say that a write will follow, and followers answer it, so the grant cannot be tracked. It is
therefore small, 1/1024 of the headroom, and that is the overshoot per file. With 1/64, the 64 jobs of our reproduction
could have doubled the quota.

A reservation states the size that the file may reach, and the shard subtracts what the inode already counts. This one
rule covers the truncating rewrite, which is credited its old size, and the unlinked file, which is credited nothing.

The reports between shards are a second old, which is wrong in both directions: concurrent writers overshoot, and
`rm big; write` fails. Near the limit a leader now records the reservation and then asks all other shards, so that of two
concurrent writers at least one sees the other. Asking always would cost each call as many more as there are shards.

A mapping reserved only at its own `ftruncate`, so stores into a file from `truncate -s` could exceed the quota without a bound.

| Option | Verdict |
| --- | --- |
| Refuse the writeback | It loses stores silently |
| Reserve all holes at the first page fault | A large sparse file could not be mapped at all |
| Refuse page faults once a writeback has exceeded the quota | The overshoot is the kernel's limit on dirty pages, per mount |
| Reserve each hole as it enters the page cache of a working copy | Chosen. A refusal raises `SIGBUS`, as on a local disk. FUSE does not tell a load from a store, so loads reserve too |

Read-ahead at first reserved like a fault. Under load the later of two windows took the last quota in 2 of 10 runs, and a scan got
`SIGBUS` 128 KiB early. It now needs a margin of two windows, so the last pages are read singly.

We first let every descriptor save what it had accepted, as a local disk does. The fault harness then found a rewrite whose
refused write left an empty version in place of the saved one. Now only a working copy that extends its file saves.

## Space

Free space is not a property of a shard, and an overwrite needs space without growing its file, so reservations do not
fit. The control leader marks the cluster as full in the map, which every client already watches, while a reserve is
left for the bytes that were accepted. On one machine a writer can outrun the reserve of a cluster of 128 MiB. The save
then fails as before. The mark also lags when space is freed, so a working copy waits a second before its first refusal.

`df` divided the sum of the free bytes by three. With domains of 200, 200 and 1,600 MiB it offered 458 MiB when saves
failed. It now takes the minimum, over k = 0 to 2, of the space outside the k largest domains divided by 3 - k.

## `quota set` during renames

Repeating the walk until it changes nothing proves nothing, because a file can evade every pass. Counting directory
renames and repeating until there are none never ends while jobs publish directories. Blocking renames stops jobs for
as long as the walk takes. So the shards record the inodes that move during the walk, and the command corrects those.

## Blocks that files no longer use

A hold kept every block that a working copy had uploaded. Blocks now count the bytes that overlays and reads refer to,
and the next update of the hold drops those at 0. Searching the writer's overlay alone would have missed readers that
keep an earlier state of it.

Charging a quota for whole blocks would have made `du` and the quota disagree, and freed nothing. Instead a save uploads
the remainder of a block again when less than half of it is in use.

## Blocked calls

Reads of unavailable blocks delayed other files through two queues: the cache's 128 MiB of fetches in flight, and the
kernel's 256 background requests. A fetch now leaves the first when it runs out of nodes to ask. Leaving after a fixed
time would also have removed the bound on a network that is merely slow.

FUSE's `INTERRUPT` looked like the way to end the wait of a killed process. But it comes once, for handled signals too, and
never for the `FLUSH` of an exiting process. A request that is 250 ms old therefore polls its thread in `/proc`. A save
then continues without its caller, because cancelling a commit leaves its outcome unknown.

## Results

Each is one run of a reproduction on a loaded machine.

| Case | Release 0.3.0 | Now |
| --- | --- | --- |
| An open file of 16 MiB, overwritten 40 times | Filled 400 MiB | 17 MiB per node after each collection |
| 100 files of 4 MiB, truncated to 4 KiB | 400 MiB | 1 MiB per node |
| Domains of 200, 200 and 1,600 MiB | 458 MiB offered at `ENOSPC` | 179 MiB offered, 188 MiB saved, then 0 offered |
| A healthy file beside 256 blocked reads | 57 s | 0.018 s |

## While a shard is down

One unavailable shard stopped all reports and all exact checks, so each other shard could use the project's whole remainder. A shard without a leader
accepts no change, so the control leader now substitutes its last report. A leader that never had one derives it from the totals that its predecessor
stored on the other shards. An exact check adds that figure to the answers of the available shards. Refusing writes instead would have made one
shard's outage everyone's.
