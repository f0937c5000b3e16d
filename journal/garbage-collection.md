# The GC cycle and its marks

**Problem.** Every storage node needs the live hashes of its placement groups from every shard: 715 million hashes at the
target size, which no process may hold in memory.

**Choice.** Each shard's leader sorts 8-byte marks into an unlinked temporary file with one section per placement group.
Storage nodes pull sections.

| Option | Verdict |
| --- | --- |
| Scan the shard once per hash range | Block lists are keyed by inode, so each range costs a full scan. Not built. |
| Keep sorted runs and serve each group from all of them | By arithmetic, 69 million reads of 256 bytes per cycle. Not built. |
| Runs split by leading byte, then one sort per range | Chosen. Two sequential passes and no merge heap. |

`go test ./internal/meta/gc -run - -bench SortMarks` sorts 60 million marks, one of 12 shards at the target size: 22 s
of CPU (34 s of wall time on an overloaded machine) and 212 MiB of peak resident memory. The scan of the shard is not in
that figure. `vulcan gc run` took 2.6 s on 6 storage nodes with one mount, and 4.8 s on 600 with 2,540 sessions; 2 s of
each is the grace period in which a client can still pin the previous epoch.

## What the design did not say

- **Marks need a checksum.** A flipped bit in the temporary file would delete a live block on all three owners.
- **A cycle number does not identify marks.** A node that restarts and scans again for the same cycle has another
  snapshot. Pages of the two, combined by offset, could skip marks. Each scan has a random id.
- **Shards need no barrier between fence and mark,** because a commit reuses hashes only from its own shard.
- **"Expire a session that lags many epochs" is wrong alone.** `vulcan gc run` advances the epoch every one or two
  seconds, so it would expire a client that is merely slow. The lag must also last 10 minutes.
- **A manual run needs two cycles.** After an abandoned cycle, shards are one epoch ahead of the control group.

## A wrong guess in fsck

Scans are not snapshots. The first version reported a finding if three scans agreed and the inode's ctime was unchanged.
A test that renamed directories between shards in a loop produced "the directory has 2 names": a rename does not change
the ctime of the renamed inode, and three scans in a row saw it twice. While the namespace changes, scans are now repeated
for 10 s. That makes a false report unlikely, not impossible; running fsck on a backup's cut would make it exact.

## A busy shard

A cycle sent each shard one `Reclaim` of 256 items per round trip, which is 64 deleted files, and marked only when all shards had drained. With 1,024
callers that delete on one shard, each cycle was longer than the last, and no block was swept anywhere.

| Option | Result |
| --- | --- |
| A fixed limit of 8,192 | It reclaimed 97% in a trial, but delays the few callers of a quiet shard 32 times as long, and fails at 32 times the load |
| Mark after a timeout | Not enough alone: the shard would reclaim nothing during a mark and a sweep, which take minutes at full size |
| 8 items per log entry since the previous `Reclaim`, a timeout, and reclaiming until the next fence | Chosen. The delay is proportional to the shard's own batches |

Fences still rise only between marks, so no published cycle scans after a later fence.

## Cycles without garbage

A cycle took 0.7 CPU seconds with 100,000 files and 2.7 with a million, with or without garbage, and 22 s with 40 million. The pause was as long as the mark, so
a large cluster marked half of the time. By arithmetic, 600 storage nodes then download 170 GB of marks per cycle at 7 billion blocks.

| Option | Judgement |
| --- | --- |
| Reuse the marks of a shard that has not changed | In a cluster in use every shard changes, and the sweep remains. Not built |
| Incremental marks, or reference counts | A second way to delete a live block. Not built |
| **Reclaim in every cycle, and mark when that has freed enough** | Chosen. A cycle could always be abandoned before its mark, so G1 to G6 need no new argument |

On a cluster of 1.5 million empty files, one cycle in three then marked, at about 2.6 CPU seconds of the three metadata nodes. A deferred cycle did not show in their CPU time.
At 30 PB and 32 GB/s, 0.1% is the garbage of 16 minutes. Counting items instead of bytes would leave one deleted file of 100 TB for hours.
The sweep also finds missing copies and cold blocks, and repair reads the last marks, which explains the other conditions in `canDeferMark`.

The simulator's `deferred-marks` scenario defers half or four fifths of the cycles at random, since safety must not depend on that policy. It detects
a deferred cycle that publishes its horizon with the previous marks.
