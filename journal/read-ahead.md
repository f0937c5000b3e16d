# Read-ahead and eviction for files of real size

## Problem

The wave's references fit every cache. With files that do not, mounts fetched 1.6 to 19 times the bytes that jobs read. Unless a
table says otherwise, the figures are single runs on one heavily shared machine with 6 storage nodes: trust the counts, not the rates.

| Case | Cause | Before | An earlier prototype | Now |
| --- | --- | --- | --- | --- |
| 16 jobs load one reference: gets per GiB | Each handle saw a sixteenth of the scan | 9,200 | | 256 |
| 16 jobs stream their own files: bytes per byte | By recency, an unread block is older than a finished one | 1.64 | 1.0 | 1.00 |
| Merge of 64 files: bytes per byte | The same, and no get was smaller than a block | 1.71 | | 1.00 |
| Regions of 1 MiB: bytes per byte | A window of 8 times the bytes read, rounded up to blocks | 13.3 | 2.0 | 1.7 |
| 24 mounts probe a hot mapping: KiB per fault; faults/s | A refused range was always fetched whole | 2,048 to 2,630; about 2,100 | 192; 4 to 5 times | 193; 10,000 to 12,500 |
| Random reads of 300 GiB: metadata calls per read | Overlapping pages counted twice, and the limit dropped all | 0.58 | 0.02 | 0.00 |
| Share of a reference read again after an `O_RDWR` open | Its node lost its only dentry | 1.00 | | 0.00 |
| The same after 217,600 new files | Pruning went by idle time alone | 1, in an earlier run | | 0.002 |

## Each change alone

| Build without | Result | With it |
| --- | --- | --- |
| One read-ahead for all opens of a version | 10,516 gets per GiB for 16 jobs | 256 |
| Protection of unread fragments | 1.96 bytes per byte for 16 streams | 1.00 |
| Prediction of a scan's length from the last four | 169 ms per region at a 20 ms round trip | 82 ms, for the same bytes |

The other rows of the first table each depend on one change only.

## Cost at a 20 ms round trip

A TCP proxy before each storage node delayed each direction by 10 ms. Metadata calls were not delayed, so the block list's gain
is not in this table. `vulcan bench large-files` on two mounts, at scales of 0.125 to 0.5:

| Phase | Before | Now | Reason |
| --- | --- | --- | --- |
| One job loads 64 MiB | 0.20 s | 0.25 s | The window opens after 2 MiB, not 512 KiB |
| 16 jobs load 64 MiB | 0.38 s | 0.27 s | |
| 16 streams of 16 MiB, which fit the cache | 0.47 s | 0.67 s | The same, and unread bytes are limited to three quarters of the cache |
| Merge of 64 files | 5.3 s | 3.5 s | |
| The first 8 regions of a file: median; bytes per byte | 108 ms; 6.1 | 153 ms; 1.8 | The window doubles with each round trip |
| 32 regions | 100 ms; 8.7 | 82 ms; 1.75 | Prediction starts at the fifth. The total time is equal |
| 512 page faults per mount | 10.4 s | 10.8 s | One round trip each, as before |

## Decisions and wrong guesses

- **Abandoned windows.** With protection alone, a series of 20 MiB regions filled the protected share with bytes that nobody would
  read, and read-ahead stopped: 4,479 gets, against 470 now (that build also failed to release what was read). A scan now ends once others
  have read 64 MiB of the same file. Counting the reads of all files would end the live scans of a wide merge.
- **Hot ranges.** The prototype let owners serve every range. That gives up the protection of a small reference, one block of which
  took 7,900 gets a second in the wave ([hot-blocks.md](hot-blocks.md)). A test of the file's size would miss many medium files. So each
  client has a token bucket for fetching whole blocks for the sake of ranges. It was not run with thousands of mounts.
- **Block lists.** Trimming overlaps, as the prototype did, leaves ever smaller gaps before each page. Pages now start at aligned
  offsets, so a file of 2 TiB takes at most 512 calls (a unit test). An extent costs 56 bytes.
- **Keeping a node's pages.** A descriptor held by the mount would make `umount` fail. A lookup by one of its threads could keep a
  killed mount from exiting. A child process has neither problem.

## Sixteen jobs on one cold reference: the target is missed

The target is half of one job's rate. With idle cores, in three alternating runs, each job went from 50, 63, 63 MB/s to only 92, 91, 90,
while one job alone gets 860 to 1,070 and four get 1,030 each. On the loaded machine the same build gave 270 to 490, which hid the miss.

The fetches are now ideal, but the mount uses about 1.1 ms of CPU per READ, against 0.06 ms for one job. The likely cause, which no profile
has confirmed, is in the kernel: a reply unlocks its 32 pages one at a time, and each unlock wakes 16 jobs, which copy that page and
wait for the next. On busy cores they wake too late to do that.

| Tried on the idle machine | MB/s per job | Outcome |
| --- | --- | --- |
| Nothing | 85, 88 | |
| Answer the lowest READ of a window last, after 10 to 250 µs | 84 to 99 | A wrong guess that racing jobs split windows into single pages: READs average 100 KiB |
| `read_ahead_size` of 512 KiB | 118, 128 | Not the default, because a page fault then reads as much. The prototype's 380 to 720 also needed this kind of setting |

Storing the next megabytes with FUSE_NOTIFY_STORE while the jobs wait would avoid most wake-ups. It was not built: the pages would
be charged to the mount's cgroup, and the call can keep a killed mount from exiting ([block-cache.md](block-cache.md)). Large folios
in FUSE would remove the cause.

## Calls of 4 KiB: not improved

On an idle machine, writes run at 44 to 53 MB/s and reads through `O_RDWR` at 59 to 74, as before; reads through `O_RDONLY` reach 620 to
690. Each call is exactly one FUSE request, and the handler takes about a tenth of its time. The rest is the round trip's wake-ups.
The prototype reached 259 and 500 MB/s with the kernel's writeback cache. That cache accepts a `write` without asking the mount, so
`EDQUOT` and `ENOSPC` would again reach only `close`. And a cached read through `O_RDWR` looks like a page fault, which is how the mount
learns that writers must share a working copy ([open-files.md](open-files.md)). FUSE over io_uring would shorten the round trip itself.

## The wave and `hotfile`

Idle machine, 8 mounts, three alternating runs. The first run before the change was slow in all its phases.

| | Before | After |
| --- | --- | --- |
| Wave of 500 jobs, thousands per hour | 341, 493, 489 | 488, 513, 508 |
| `hotfile`, seconds for all readers | 1.15, 0.54, 0.55 | 0.56, 0.58, 0.52 |
