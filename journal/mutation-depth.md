# The depth of mutations across shards

## Problem

Once leases had removed the lookups, the time under the kernel's rename lock was the rename's own mutation. Counted from the protocol, as
serial network round trips (the client's included) and serial log syncs, with the two leaders on different nodes:

| Across two shards | Before | After | What changed |
| --- | --- | --- | --- |
| Rename of a file, unlink, rmdir | 4; 1 | 3; 1 | No prediction call |
| mkdir, link | 4; 2 | 3; 1 | Staged |
| Rename of a directory without subdirectories | 5, and 2 per further shard above the destination; 2 | 3; 1 | Staged, without a walk |

Within one shard a mutation takes 2 and 1, which is the bound for a replicated log with a leader. So create and close are unchanged.

## Decisions

**Prediction.** The call supplied the participant's generation and the source directory's attributes. The coordinator now remembers
the first from earlier responses, and the client sends the second from its lease. Always assuming success would be simpler, but an aborted
attempt advances the parent's mtime, and a failing `rmdir` is routine. So a step that can fail needs a hint that shows its success.

A stale hint still aborts: the loser of a claim by `rename` got `ENOENT`, and its destination directory a new mtime, which `make` acts on.
Setting the mtime at the decision would make a `stat` after each successful call wait for that entry. So the abort, which precedes the
reply, restores it, and first recalls the directory's leases. A `stat` during the failing call can see the other mtime. The ctime stays
advanced, because clients order states by it. So does a participant's mtime, whose abort follows the reply.

**mkdir** needs the inode's number before the participant has logged it.

| Option | Verdict |
| --- | --- |
| Keep a job's directory on its parent's shard | One entry, but 256 parents over 120 shards are 2 or 3 each |
| A range of counters per coordinator | Inode numbers would exceed 32 bits at once |
| Reserve a number without recording it | A delayed prepare could create a reclaimed inode again |
| **Each mkdir records one reservation in its slot, which a later one consumes** | Chosen. It needs no entry of its own |

**Directory moves.** A staged move cannot walk, because recovery commits whatever has both intents. Reading remembered ancestors in parallel
was considered, and is unsafe together with moves that do not walk. A leaf needs no walk, under the two rules in `namespace/leaf_moves.go`.
Removing either rule fails `TestNamespaceIsLinearizable` within its default 150 seeds. A directory with subdirectories stays sequential.

## Measurements

Prepare calls on one cluster with 4 mounts. The machine was too busy for timing.

| Workload | Staged | Of those, with a prediction call | Sequential |
| --- | --: | --: | --: |
| Wave of 800 jobs: renames of files | 1,106 | 33 | 0 |
| Renames of directories | 178 | 6 | 0 |
| mkdir, with the set-up | 448 | | 31 |
| `single-caller`: link; unlink | 316; 316 | 0; 0 | 0 |
| `ops`: rmdir | 450 | 450 | 0 |

Before, every staged call had a prediction call, and directory renames, mkdir and link were sequential. The cost: each of those three now
logs one more entry, after it returns.

## Replacing renames

In a split directory the source name, the destination name and the replaced inode are usually on three shards, so `publish` ran sequentially.
Lowering the replaced link count after the return would let `fstat` see it late. A staged rename now has any number of participants instead,
and recovery fences each. Renames onto one name also queue at the leader, because each plans with the inode that the previous one left.
Both together, in `publish --scale 0.5` on 6 mounts: aborts fell from 695 to 0, no rename was sequential, and 5 needed a prediction call.
One name still takes two commit latencies per rename, because the next waits for the `Decide` entry.

## What went wrong, and what was left

A directory rename can have both names on the deciding shard. A listing past staged intents assumed one, and showed the directory under
both names. The random test found it on its first run.

A job's mutations were not reduced: by its list of system calls, each belongs to one create, close, symlink, mkdir, rename or removal, whose
result another machine may read next. A node's profile in the wave is as flat as in [metadata-cpu.md](metadata-cpu.md): system calls 25%, the
scheduler 14%, the state machine 10%, and the coordinator 4%. Delaying `Resolve` would save at most 4 entries in 47, and make readers wait for intents.
