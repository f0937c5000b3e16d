# Repair

**Problem.** Lost disks, corrupt copies, puts that went past an owner, new nodes and draining all need blocks moved to
their owners. There is no location table, and a wrong drop loses data.

## One protocol

A holder offers (hash, stamp) lists to a group's owners, and the owners fetch what they lack. Pushing the bytes was the
first plan. It has two survivors send the same block to a new owner, and needs a second path for a node that must
replace its own corrupt copy. With fetching, the owner merges duplicates and sets its own pace. The audit reuses it too:
a mark is only 8 bytes of a hash, so an owner that lacks one asks the holders to offer the group.

Comparing all blocks after each change of the map would cost 400 MB of offers per node at 5 million blocks. A pass
therefore covers only the groups in which a candidate changed or restarted. Looking at the owners alone is wrong: when
a put went to A, B and the fallback D, and D dies, no owner changes and the block has two copies.

## Where the design was changed

- **No durable map.** B4 asks for the node's durable map version. A stored map can be rolled back with an old disk. A
  node instead confirms and takes puts only after registration, which returns the current map. The cost is that a node
  which restarts while the control group has no leader serves only gets.
- **A put checks its map twice.** A map that arrives during the fsync starts a pass that misses the block, and the node
  would report that version clean. Checking again after the write closes this without a lock.
- **A third trap of B4.** A node evaluates a drop under map V, learns V+1 in which it is an owner, and confirms the
  block from a lock-free read before the deletion commits. A confirmation now waits for the index updates in progress.

## Measurements

| Change | Before | After |
| --- | --- | --- |
| One index iterator per offer instead of 1,024 lookups. CPU time of a node's first pass over 500,000 blocks | 10.8 s | 2.7 s |

On an idle local cluster of six nodes, a node that lost about 750 MiB in blocks of 4 MiB was started on an empty
directory, and `vulcan status` was healthy 1.6, 1.8 and 2.1 s later.

Hand-overs first started 0.5 s after a put went past an owner. On an overloaded machine a wave of 800 jobs made 150 to
700 of them, and in one 5 s profile of a node their rereads took 8% of its CPU time. Such a block has three copies
already, so a busy node now waits up to a minute. The gain of that was not measured separately. The audit undid that delay
([slow-storage-nodes.md](slow-storage-nodes.md#handoffs)).

## Full owners

Release 0.2.0 looked only at a block's owners, which had two effects.

- **A misleading count.** `status` called a copy missing when a put had gone past a down or full owner, although the block had three. With
  2 of 12 nodes killed before 2,000 files were saved, it reported up to 810 missing copies while `fsck` found three of every block.
- **No repair.** When a node went out and the block's new owner was full, the block stayed at two copies
  ([placement.md](placement.md#balancing) has the figures). No node reported the map as clean either.

A pass now asks the other holders before it counts a block as degraded, and gives a full owner's copy to the next candidate. The first run
then reported only the two down nodes. Offers return the free space, so a full owner no longer fetches blocks only to refuse them.

B4 is unchanged: a fallback's copy never justifies a drop. A drain therefore waits for a full owner.

## A node that keeps restarting

Eight storage processes had 60,000 small blocks. One was started on an empty directory, while another was killed and restarted every 0.7 s.
The figures are blocks fetched per second in three alternating runs, up to 15,000 blocks or 40 s. Both releases ran side by side at a load
average of 300.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| No restarts | 707; 1,916; 1,031 | 614; 1,451; 874 |
| Restarts | 59; 42; 57 | 313; 296; 470 |

Whether the remaining factor of 2 to 5 is more than competition for the processors is not known. In a second series of 0.4.0, the rates were
706 and 471 without restarts, 310 and 405 with them, and 1,904 and 376 with that node merely stopped.
