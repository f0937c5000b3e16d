# Disjoint updates from several machines

## The problem

[Only fills merged](parallel-writers.md) between machines. Any other partial update failed at `close`, which Open MPI and `dcp` ignore, and a rank whose
chunk covered a short old file won as a whole. On one mount the same writers merged. So a job's result depended on where its ranks ran.

## Options

| Option | Verdict |
| --- | --- |
| Compare extents in the shard | One commit per save. But compaction changes extents without changing bytes, and a shard cannot read blocks. It also needs a format. Not built |
| Merge only at `close` | `dcp` calls `fsync` first, and ignores its error. A `close` that merged after a failed `fsync` would publish half of an aborted rewrite. Not built |
| Refuse a first write in the interior while another mount writes | Fails the backward rewriters of the whole-version matrix. Not built |
| Compare bytes in the client, and commit conditionally | Chosen |

## The design

After the shard's refusal, the client compares its base with the newest version in all ranges that the writer has written since its open. Equal slices of one block need no
read. If nothing differs, it commits the changes on that version, without the bytes that it had only repacked, and repeats if it is overtaken. The result equals that of a
writer that opened after the missed saves. It needs no format, and the working copy changes only on success.

- Ranges count from the open. With only the unsaved ones, a syncing rewriter could complete a version that has another writer's bytes.
- A missed truncation to 0 prevents the merge if the base had data, since the writer may have computed its bytes from that data.
- A complete overwriter commits conditionally first, and wins as a whole only if it cannot merge. Two complete rewrites always overlap.

## What it costs

- Two rewriters on two machines that work in place from opposite ends, and call `fsync` halfway, now both succeed until they meet. In between, a version has parts of both, as
  on one mount. Earlier, the second `fsync` failed. One of them always completes, because a writer fails only after the other has saved.
- n machines that save at once send O(n²) commits, with a random backoff. Those saves failed before. Fills still take one commit each.
- An overwriter that has missed a version needs a second commit, and reads one block of each version.

## Checks

`test/model` predicts each result. The random writers of `test/contract` check only invariants, through mounts too: 300 seeds of each of its five cases passed.
Their first failures were the checker's: one machine's overlapping writers replace each other, which can bring back another machine's overwritten byte, and remove it again.
