# The first listing of a split directory starts again at the split and at a change of leader

**Found by** a wave of 2,540 mounts at 9009b8f7, without an injected fault. **Symptom:** one `readdir` of the run directory took 13.4 s, from 2 s after the wave's start.
A `rename` took 13.2 s and an `open` 12.1 s. No job failed and no answer was wrong. In two other waves without a fault, the longest listing took 2.3 s (0.6.0) and 3.3 s (f428038f).

## Shown by the logs and the metrics

| Seconds into the call | Observation |
| --- | --- |
| 0 to 2 | The directory's leader takes 120 to 150 ms per mutation, at up to 3,000 a second. It answers four `read_changes` calls, and no other node answers any |
| 2.0 | It logs a split, and `read_changes` calls reach the other nodes |
| 3 to 7 | A leader of two partitions is overloaded: its lookups average up to 0.8 s, and one `read_changes` takes 1.4 s. It had received four shards from a starved node before the wave |
| 9.0 | The cluster moves the four shards of another starved node. That node had answered `read_changes` in each round |
| 13.4 | The call returns, after about 17 rounds of `read_changes` since the split. A listing from a copy takes three, with its prefetch |

The machine's mounts spent no time in `opendir` until the call had returned, so there was no prefetch. Their `rename` and `lookup` handlers show no wait of 12 s at its end.
In the wave's first 12 s, reads averaged 35 to 60 ms, and the overloaded leader had 78% of all nodes' time in `lookup` and `get_inode`.
The node with 42% steal time answered `read_changes` in about 0.3 s or less.

## Read from the code of that time

- A mount keeps a copy only after a whole listing of more than one page. Until then it uses `Router.ReadWholeListing`.
- That makes two rounds of calls to all 33 shards for each page, and each round waits for the slowest leader.
- A merged page ends at the lowest last name of any partition's incomplete page. The directory retains its names from before the split, so each 1,024 of those cost a page.
- A partition without a known cursor gives `ErrChangesLost`, and the listing starts again from the first name. A split and a change of leader both cause that.

## Inferred, and not reproduced

- The call made three attempts: about 2 s until the split, 7 s until the change of leader, and 4 s to finish. No log line or metric records a restart.
- Each of the last two had about eight rounds of `read_changes`. That fits 5,000 to 6,000 retained names, as do the mutations that the leader served before the split.
- The `rename` and the `open` were on the same mount, and waited for the kernel's lock of the directory. The results do not name their mounts.

Why the overloaded leader's lookups were so slow is unknown.

## Is it a regression?

The listing code that ran has not changed since 360a2caf. The shorter prefetch (56129ab6) and the bound for each partition (9d9e15d6) apply only to a mount with a copy.
[The earlier fix](listing-restarts-at-each-failover.md) left this case open.

But moving leaders off starved nodes ([slow-leaders.md](../slow-leaders.md), 224f4b6d) is new. It caused the change of leader, and so probably the last 4 s.
It also gave the overloaded leader its additional shards. One run cannot show whether the listing would have been faster with the starved leaders.

## Reproduction

On a local cluster with 3 metadata nodes, a new mount was paused at the eighth page of its first listing of 16,380 entries, until further creates had split the directory into 4 partitions.
The counts are the calls that the metadata nodes served, in three alternating runs each.

| First listing | Before: pages; reads of changes | After |
| --- | --- | --- |
| The directory splits meanwhile | 88, 96, 88; 98, 102, 98 | 22, 21, 22; 31, 30, 31 |
| It is already split | 88, 91, 87; 85, 90, 85 | 27, 26, 27; 34, 29, 34 |

A model of the shards shows the restart at a split and at a change of leader. The latter was not reproduced on a cluster.

## Fix

`ReadWholeListing` keeps pages, a cursor and changes for each partition, and merges them at the end. A split repeats no page, and a lost change log only those of its partition.
A round reads up to 8 pages of each partition, so 6,000 retained names take three rounds instead of 16. Without that bound, a slow partition could let the others' change logs overflow.

**Rejected:** starting with a copy, which leaves the restart for directories above the memory budget.

**Cost:** the names of a split directory are compressed once more. The kernel still holds the directory's lock during the call. The wave was not repeated at full size.

**Tests:** `TestSplitDuringWholeListingRepeatsNoPage`, `TestFailoverDuringWholeListingRepeatsOnlyItsPartition`, `TestRetainedPagesOfWholeListingShareOneRound`.
