# Working copies: an overlay of block slices

Figures are from 3 metadata and 6 storage nodes on one 32-core machine with one virtual disk. It was shared with other
work (load average 100 to 160), so byte counts and memory are reliable and times are not.

## Problem

Blocks are immutable and up to 4 MiB, but programs write 80 bytes at a time, backwards, into 5,000 files at once, or
call fdatasync 3,000 times on one file. Memory must stay bounded and a save must cost only what changed.

## Where the design was wrong

The design made a version a list of whole blocks. Then a 4 KiB overwrite, a truncation and an unaligned clone each
read and upload 4 MiB again, and the client needs the base's block list to build any commit. An extent is now a *slice*
of a block, and the shard clips what a commit overlaps. A writer never reads its base to save, and its state is one
B-tree of the changed ranges. The price is fragmentation, and dead bytes inside live blocks; compaction bounds the
first, and nothing but a rewrite of the range frees the second.

## Write buffers

| Option | Result |
| --- | --- |
| 4 MiB per dirty chunk | Rejected by arithmetic: 5,000 writers need 20 GiB |
| One buffer per contiguous run | Rejected: a file written backwards gets one block per write |
| A log per 4 MiB chunk, doubled as needed and put in file order when sealed (chosen) | 512 MiB written backwards in 4 KiB calls gives 128 full blocks, the same ones as forwards |

The writers seal the store's oldest dirty buffers above three quarters of the budget. A write can therefore wait for an
upload but never for an idle file, which would deadlock a single-threaded demultiplexer.

| Check | Result |
| --- | --- |
| 5,000 open files, 20 rounds of 16 KiB each | Peak resident size 828 MiB (heap pacing: `block-cache.md`) |
| 20 GiB, fdatasync every 32 MiB | 640 commits. Median of the first 64: 45 ms; of the last 64: 36 ms. Peak resident size 220 MiB. The file repeated 32 MiB of content to fit the disk: every block was sent, but nodes stored each once |

## Small extents

One save in eight reads the dirty chunk's extents and writes some back into the buffer, so the merge shares the put
and the commit of the new bytes. In a growing file it takes the tail from the first extent that is at most twice the
bytes after it, or at most 16 KiB. In an overwritten chunk it takes everything, once there are over 128 extents.

5,000 appends of 80 bytes, each with its own open and close, uploaded 6.0 MB for 0.4 MB of data. Another mount then read
the log with 4 gets; unmerged it has 5,000 blocks. Merging on every save would upload about eight times as much, and
would fetch the list's last page each time.

## Protection from garbage collection

Each opened or saved version has one protection: an epoch pin, replaced by a hold once the epoch has moved and the
handle is a second old. A save starts a new protection instead of editing the old one, so an upload or a hold update in
flight always belongs to exactly one, and reference counts end it.

That rule had a bug, which the model test with an adversarial collector missed because its fake had no unlink. The
cluster-wide model test found it in 2 of 8 seeds: saves failed with ESTALE. A pin at the current epoch keeps whatever
retires *later*. An inode that was unlinked earlier lives on its hold alone, and the save released that hold. Now a
version of an unlinked inode retains the protection that kept the inode, and opening one records a hold at once.

## Other mistakes

- Fetching a list page from the start of the chunk, to help backward scans, refetched every cached page of a
  fragmented chunk. The quadratic cost showed as a 19 s unit test.
- Readers first had a call that moved them to an extending version, and writers a snapshot call. The mount needed
  neither: it reopens, and F5's readers share the writer's content until it is cloned before the first overwrite.

## Known limits

An append of more than 16,383 extents between saves (64 GiB of full blocks) becomes several appends. Nothing is lost, but
another appender can come between them, and a failure can leave a prefix. Other saves of that size use unpublished
drafts and stay atomic.
