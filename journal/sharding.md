# Sharding the namespace, and transactions between shards

## Problem

400 million files and 60,000 operations/s need more than one Raft group, yet rename must be atomic across the whole
namespace, 3,000 jobs must finish into one directory at once, and directory moves must not form a cycle.

## What others do

From a survey of other systems made before the design; these sources were not opened again for this entry.

| System | Approach | Why not here |
| --- | --- | --- |
| TernFS | Entries and files stay with their directory; one coordinator runs mkdir, rmdir and cross-directory moves | The coordinator is on the path of every job's publication |
| 3FS | Serializable transactions on FoundationDB | Creates in one directory conflict on the parent and must be merged by a router |
| Tectonic | Hash-sharded layers; link, then unlink | Rename is not atomic |
| JuiceFS | One transaction that checks only the target and its parent | Concurrent renames can detach a cycle |

We took TernFS's layout, and made every shard leader a coordinator.

## Decisions

**Plan at apply time, with one planner.** The first sketch had the proposer read the entries and log a list of
compare-and-set steps. Racing renames onto one name would then retry, and the local and distributed cases would each
need the POSIX rules. Now the log entry holds the request, and the state machine plans it: a step is checked locally,
found among the prepared ones, or reported missing. The coordinator only prepares what is reported. The leader previews
the plan before proposing, so learning that an operation spans shards costs no log entry.

**Channels, not a watermark, for exactly-once.** Results keyed by sequence number need deletes as the watermark moves,
and scans over their tombstones. A session instead has channels, like NFSv4.1 slots: one overwritten key per concurrent
mutation. Only the channel design was built.

**Abort by generation.** An abort record can never be deleted safely, because a delayed commit may still arrive. The
decider instead increments a generation, which invalidates all its undecided transactions. Only recovery does that.

**Intents are named by log index.** A duplicated prepare that arrives after its resolution would otherwise be committed
a second time, and change a link count twice.

**Block lists are a reference-counted B-tree.** Pages at fixed offsets have no bound on their entries once small writes
slice extents, and a flat page table grows with the file. Applying an 8-block (32 MiB) commit, median of 40, in memory:

| Commit number | File size | Command | Written to the database | Time |
| --- | --- | --- | --- | --- |
| 40 | 1.25 GiB | 453 B | 3.5 kB | 83 µs |
| 640 | 20 GiB | 455 B | 5.0 kB | 96 µs |
| 3,200 | 100 GiB | 464 B | 5.6 kB | 168 µs |

The cost is logarithmic, not constant, and small beside the fsync.

## Where this departs from the original design

- A coordinator whose attempt ends without a commit releases its intents without a log entry on the decider. Nobody
  else can propose that commit. Every abort of a transaction in doubt is logged.
- Names are only ever created on the deciding shard, so intents on absent names turned out to be unnecessary.
- Epoch, fence, stored results and intents are keyed by shard, not by slot. Moving a slot would have to copy the
  scalars and the live sessions' results, and wait for the slot's intents.
- "A link count may be too high for a moment" was not enough. Stat waits for the intents that it first meets on the
  inode, and listings omit such an inode's state so that the client asks again. The end-to-end model test caught the
  second case.

## Faults that the seeded test found

`TestNamespaceIsLinearizable` runs four clients on a handful of names, with lost, late and duplicated messages and
leader changes, and checks each history with Porcupine. The first 150 seeds passed; 28 of 8,000 did not. Two causes:

1. A prepared link raised the count, the file's last name was unlinked and acknowledged, and the link then committed:
   a deleted file came back. Removing the last link now waits for pending links.
2. A prepare whose second step failed placed no intents, but the decider still trusted its first step. It could return
   an errno, or a no-op success, for a state that never existed. Steps before the failure now keep their intents.

After both fixes, 30,000 seeds pass. Planted bugs, each run against 400 seeds and the scripted tests:

| Planted bug | Failing seeds | Scripted test fails |
| --- | --- | --- |
| A commit ignores the generation | 2 | Yes |
| A decision ignores the intent's index | 3 | Yes |
| Lookup ignores intents | 12 | Yes |
| The ancestor walk ignores move intents | 15 | Yes |
| EINVAL without a second walk | 0 | Yes, written after this run missed it |
| Create ignores an rmdir intent | 36 | Yes |
| Transactions always wait | 54 | Yes |

No seed found a third fault, a false ENOTEMPTY; [wrong-answers.md](wrong-answers.md) describes it.

## A stall that the fault harness found

Every rename revoked leases on both names, so after a failover even a file's rename waited one lease duration, holding
the kernel's rename lock: calls of 2.1 to 3.1 s against a limit of 3 s. A rename is now first tried with a flag that
makes the state machine refuse directories, and only then with a revocation.
