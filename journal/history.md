# History that can reproduce an instant

## Problem

Release 0.3.0 recorded only when an entry was deleted or a version overwritten. A restore of a directory returned the last
inode of every name that it had ever lost. An old SQLite journal came back and rolled 1,000 committed rows back to 1. An editor
that renames the old file left no trace under the edited name. History was one queue per shard, aged by the hybrid clock, and
one node with under 5% free for 8 s discarded all of it.

## What is recorded

| Option | Result |
| --- | --- |
| Periodic snapshots of all shards | Not built: the instant before a mistake falls between two of them |
| Keep the block list of every appended version | Not built: up to 64 extents per append, for a day. The old contents are a prefix of the new, so the size is enough |
| A queue and a byte counter per project, written by each mutation | Not built: a read and a write more per mutation, and a migration for the old queue |
| One queue for mutations, which garbage collection moves to per-project batches | Chosen. The same step converts the history of 0.3.0 |

Cost in a one-shard state machine without Raft, 10,000 operations, three alternating runs. The machine had a load of 180 on 32
cores, so the allocations are the better measure. The batching by garbage collection is not included.

| Operation | Before | After | Further keys written |
| --- | --- | --- | --- |
| Create and first save | 123 allocations, 38–45 µs | 123, 39–41 µs | 0 |
| Unlink | 108, 53–68 µs | 111, 61–68 µs | 0 |
| Append | 75, 30–39 µs | 81, 35–43 µs | 1 |
| Rename | 115, 57–70 µs | 121, 78–99 µs | 2 |

A participant resolves a transaction after the call has returned. With each shard's own time, a renamed file would have two
names or none for a while, so the decision carries one time for all.

Completeness is kept per inode as well as per project. A directory can change its project, and a tree that has not changed
should stay restorable when a neighbour's history is trimmed.

## Times in the order of the log

Up to format 4 a change was dated by its command's time, which the proposer reads before it enters the log. Under racing renames of one file,
32 of 13,889 name spans ended before they began, and a restore at such an instant returned the file twice.

| Option | Result |
| --- | --- |
| Read the clock under a lock, with the proposal | Not built: it serializes proposers, and orders neither two leaders nor a decision |
| Date a change after the record that it ends | Not built: it orders one name, but not a file and the marker that was written after it |
| Make every command's time monotonic | Not built: one wrong clock would keep all `mtime`s in the future, as in format 1 |
| A clock for history alone, in the shard's state | Chosen. Each entry that makes history writes one more small key |

That alone left two gaps. A restore of an instant just past could read a shard before and after an entry with an earlier time, so a leader now logs an
entry before it answers for an instant beyond its clock. And after the cluster time steps back, history stays ahead, so `--at` would return a
tree that existed at another time; the shard records such periods, and the restore refuses them.

A test that restored the present instant 150 times during renames on a cluster passed without the fix, and was dropped. The tests now set the clocks.
Instants that format 4 recorded keep their order until they expire.

## When a deletion began

The shards see single removals. The first guess was the final run of removals without a long pause. It fails the SQLite case:
the commit ends with the unlink of the journal, milliseconds before `rm -rf`, and the instant before that has a hot journal.
The remover's process alone fails for a program that commits and then removes the tree, and for one `rm` per file. The last
listing alone fails when someone runs `ls` during the deletion. So a removal records its process and the age of the mount's
last listing of the directory. An earlier removal belongs to the deletion if it shares two of three signs: the same process,
a time after the deletion's first listing, and a pause of at most 1 s. An entry that no listing showed never joins a recursive
deletion. This remains an inference, but a wrong one still gives a tree that existed.

No inference can separate `rm *.bam; rm -r run` (one mistake) from `rm withdrawn.bam; rm -r run` (a decision, then a mistake).

| Option | Result |
| --- | --- |
| Print a count of the removals in the minute before, and exit with 0 | The first design. Scripts, and deletions with a longer pause, got a partial tree silently |
| Join nearby deletions | Returns the withdrawn file |
| Refuse until the user gives `--at` | Any tree in use would need two commands |
| Undo the last deletion, list all other retained ones with their times, and exit with 3 | Chosen. Moves out of the tree are listed too |

Every SQLite commit would then count as a deletion. A short lifetime does not identify a journal, since a transaction can
last for hours. So the mount marks a removal by the file's creator, which is not reported unless a listing had shown the file.

## Retention and low space

History ages by the control leader's ticks, summed in each shard. Time around an election is not counted, and neither is the
time until garbage collection first sees an item. Both errors lengthen retention.

Under low space, the projects with the most history are cut to a common size, as far as the deficit requires. Bytes that are
discarded but not swept count against the deficit, or each 2 s cycle would discard them again. A partial update counts only
the bytes that it replaced, or a database would look like the heaviest project. Blocks that a clone shares are still counted, so
a trim can free less than planned, and the next cycle continues. With 113 versions of 1 MiB on nodes of 128 MiB, 98 remained, and
another project lost nothing; the old rule kept only the current one.

### A writer that outruns the trims

Only 10% of the space lies between the first trim and the full mark, and a cycle takes about 3 s. On a cluster of 512 MiB, a writer that
rewrote 16 MiB every 0.6 s within its quota got `ENOSPC` while history held over 300 MiB.

| Design | Failures in 60 rewrites, per run |
| --- | --- |
| A write waits 1 s | 8, 10 |
| It waits while the map says that a trim will end the shortage | 3, 4, all in uploads that had exceeded the reserve |
| Uploads wait too | 0, 1, 0. The leader's count of history preceded the shortage |
| History counts as sufficient until the first cycle of a shortage | 0, 0, 0. The slowest rewrite took 3.3 s |

The cost is a later `ENOSPC` when the trims free too little. Under the fault `full-cluster`, one save took 17 s.

## Copies of killed commands

`put`, `clone` and `restore` build under a temporary name, which a kill left for ever, counted against the quota.

| Option | Result |
| --- | --- |
| The next command in that directory removes it | Not built: there may be none, and each command would have to list the directory |
| Remove names above some age | Not built: a large copy can run for any time |
| The shard records the session of each such name, and the control leader removes those of ended sessions | Chosen. It costs one key per name, and one call per shard every 10 s |

The cleanup first renames the tree. A paused command that continues in a new session then fails at its final rename, and cannot publish half a tree.

The first version kept only the entries that history showed as moved in from another directory. It deleted a file that a user had created in the tree or edited
there with `sed -i`, and without retention a whole directory that was moved in and then renamed. A copy now marks each entry that it creates, and only
those are removed. A rename makes a new entry, which has no mark.
