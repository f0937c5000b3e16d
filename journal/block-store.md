# The block store

**Problem.** A node holds about 5 million blocks of 1 byte to 4 MiB. It must acknowledge a put with one fsync, restart
in seconds, stay small in memory, and give deleted space back.

All figures are from one 32-vCPU guest with ext4 (no journal) on a virtio disk. Other work shared it, with a load
average of 6 for the system-call figures and 80 to 400 for the rest, so differences under 15% mean nothing.

## Index

An in-memory table needs at least 50 bytes per block, 250 MB, and must be loaded at each start. The index is therefore
a Pebble database. It has no write-ahead log, since the segments are one: each batch also stores how much of its
segment the index covers. A put then costs one fsync, not two.

| Blocks of 100 bytes on one node | 500,000 | 5,000,000 | Measured with |
| --- | --- | --- | --- |
| Index on disk, per block | 46 B | 46 B | `BenchmarkLargeStore -block-count N` |
| Heap after a start / after 1M random reads | 4 / 39 MiB | 11 / 67 MiB | the same |
| Load, 256 writers | 13 s | 189 s | the same |
| Scan of the index, as in a sweep | 0.2 s | 2.1 s | the same |
| Deleting a tenth | 0.7 s | 6.5 s | the same |
| Rebuild from the segments | 8.4 s | 163 s | the same |
| Compaction that moves 90% of the blocks | 9.8 s | 237 s | the same |
| Opening the store after a clean stop | 0.05 s | 0.04 s | a node's log |
| Opening it after a crash (38,000 records replayed) | 1.0 s | 1.5 s | the same |
| Peak resident memory, repair pass and sweep included | 119 MiB | 135 MiB | `/proc`, three real nodes |
| Restart of all three nodes until `vulcan status` is healthy | 3.2 s | 29 s | the same |
| `vulcan gc run` that deletes every block | 6.5 s | 63 s | the same |

The benchmark rows predate the change of the write path below. Point lookups are 60% of their CPU time, about 20 µs each.
That is small beside the transfer of a 3 MB block, so only one use was optimized: see `repair.md`.

**A trap of the rebuildable index.** A stamp record can be the only record of a stamp, and it is garbage as soon as the
index is flushed. After compaction and a rebuild the block would have its old stamp, and a sweep could delete a block
that a commit is about to name. Copying stamp records forward would make them live data. Instead an empty marker file
holds the highest stamp at the last removal of a segment, and a rebuild raises every stamp to it. A stamp that is too
high only delays reclamation.

## Write path

Median of one write and `fdatasync`, two runs each:

| Method | 4 KiB: latency | CPU | 4 MiB: latency | CPU |
| --- | --- | --- | --- | --- |
| Append through the page cache | 374-433 µs | 202-271 µs | 26 ms | 20-21 ms |
| The same after `fallocate` | 409-418 µs | 228-235 µs | 5.4-7.0 ms | 3.8-11 ms |
| The same, starting writeback after each MiB | | | 4.0-5.2 ms | 2.9-3.5 ms |
| Overwriting zeros | 146-209 µs | 76-118 µs | | |
| Append with `O_DIRECT` | 219-322 µs | 169-248 µs | 4.1-4.8 ms | 0.9-1.0 ms |

The 26 ms is not the cost of appending. That row ran first and probably took pages that the guest had not touched yet,
and the later rows reused them. The device gave 0.85 to 1.05 GB/s for direct writes at any queue depth and 1.2 to
1.55 GB/s for direct reads.

The first version let each caller write its own record under a lock. Direct I/O needs aligned writes, so now the
leader of a batch writes all of it, in whole pages, and rewrites the last page with the next batch. The format did not
change, and the locking got simpler: one goroutine at a time owns the file, and a failed sync has no later batch to poison.
Small records overwrite zeros. A larger block goes through the page cache only on its first owner, which readers
prefer; the other two copies are written directly.

`BenchmarkPut`, one run, MB/s. Puts include two BLAKE3 passes; the roofline has one file per writer and no hashing.

| Size, writers | Cached | Direct | Roofline |
| --- | --- | --- | --- |
| 4 KiB, 32 | 58 | 61 | 58 |
| 64 KiB, 32 | 447 | 516 | 624 |
| 512 KiB, 32 | 830 | 668 | 1,463 |
| 4 MiB, 1 | 227 | 605 | 319 |
| 4 MiB, 32 | 788 | 597 | 1,549 |

So one appender reaches half of what 32 files do for large blocks. A node's share of the peak is 40 MB/s, and a node
has two appenders per size class, so this was left. A cached read takes 12 µs for 64 KiB and 0.3 ms for 4 MiB.

**Wrong guess: that this would speed up the wave.** `bench wave --scale 0.4`, 8 mounts, three alternating runs:

| Copies in the page cache | Seconds | System CPU of the storage nodes |
| --- | --- | --- |
| All three | 8.2, 7.4, 8.3 | 15.3, 15.3, 15.6 s |
| The first owner's (chosen) | 7.5, 7.9, 8.6 | 13.7, 14.2, 13.3 s |
| None | 8.6, 8.4, 10.4 | 13.5, 13.5, 14.4 s |
| The first owner's, in writes of 512 KiB | 8.3, 8.1, 7.3 | 13.9, 13.7, 15.1 s |

The gain is a tenth of the nodes' system time and no measurable time. The choice stands because it also stores each new
block in the cluster's memory once, not three times. Shorter writes were meant to let the metadata log's fsyncs pass
the block data in the shared disk's queue, and did nothing.

[shared-disk.md](shared-disk.md) has the later work on this path.

## Returning space

Punching holes would free a large block without copying. It came only later ([hard-disks.md](hard-disks.md)): it does not help small blocks, so compaction
is needed anyway, and it would make the files' sizes meaningless. Compaction finds a segment's live blocks by scanning
the index, not the segment, so a damaged header cannot make it drop one. Copying costs (1 - g) / g bytes per byte freed
at a garbage fraction g. A busy node therefore compacts only above one half, and goes down to 4% when it is idle, short
of space, or asked to by `vulcan gc run`.

A disk that another program had filled to the last byte showed that Pebble retries a failed flush without a pause:
62,000 log lines in 15 s. With a pause of one second there were 15 lines in 8 s. Such a node still cannot free space,
because a segment is removed only after a flush. A ballast file would allow it, at the cost of that much disk on every node.

## Checks

Removing the fsync fails `TestCrashKeepsEveryAcknowledgedWrite`. A dedup put that keeps the old stamp fails
`TestPutIsAtomicAgainstDeletion`.
