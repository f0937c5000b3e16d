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

## Sixteen jobs on one cold reference

The target is half of one job's rate. One shared read-ahead made the fetches ideal, but took each job only from about 60 to 91 MB/s on idle cores,
while one job alone gets 1,000. On a loaded machine the same build gave 270 to 490, which hid the miss.

A kernel profile confirmed the cause: in two of three runs, 96% of the time of a READ's reply was in `folio_wake_bit`, and 67% in the third. A reply unlocks its 32 pages
one at a time, and each unlock wakes 16 jobs, which copy that page and wait for the next. On busy cores they wake too late to do that.

| Tried on an idle machine | MB/s per job | Outcome |
| --- | --- | --- |
| Nothing | 65, 83, 87 | 1.4 to 1.6 million context switches |
| Answer the lowest READ of a window last, after 10 to 250 µs | 84 to 99 | Only two windows are ever in flight, so no order of replies saves more than half the wake-ups |
| `read_ahead_size` of 512 KiB | 118, 128 | The jobs still catch up with the reply, and a page fault reads as much |
| FUSE_NOTIFY_STORE of the next megabytes | Not built | It waits for locked pages, so it can keep a killed mount from exiting ([block-cache.md](block-cache.md)) |
| **A child process calls `POSIX_FADV_WILLNEED` on the next 16 MiB** | 771, 1,003, 944 | 50,000 to 61,000 context switches. One job alone got 770, 1,044 and 969 in the same runs |

The first and last rows are alternating runs of `bench large-files --parts shared-load` on two mounts. Eight jobs went from 194, 378, 407 to
1,409, 1,455, 1,316 MB/s each, and four from 303, 801, 895 to 1,409, 1,584, 1,584.

- The advised pages carry no read-ahead mark, so the jobs send no request until the batch ends. That request starts the next batch, and the loader
  needs no other knowledge of their position.
- The loader's open bypasses the rules of other opens. Those would move the jobs to a newer version or fail once the file is replaced.
- The pages are charged to the mount's cgroup. So a mount with a memory limit of its own does not load them, and keeps the old rate. Moving the child
  into a job's cgroup was rejected, since a batch scheduler treats every process there as the job's.
- The guess that a child cannot hang a killed mount was wrong at first. go-fuse opens `/dev/fuse` without `O_CLOEXEC`, so every child held the connection
  open while it waited for a reply. The first kill during a scan hung all 16 jobs.
- Four jobs are now faster than one, so one would probably gain too. It got no batches, because its pages should count towards its own cgroup.
  That was reversed for long scans ([data-path](data-path.md)).

## Calls of 4 KiB: the targets are missed

On an idle machine, writes run at 44 to 53 MB/s and reads through `O_RDWR` at 59 to 74, as before; reads through `O_RDONLY` reach 620 to
690. Each call is exactly one FUSE request, and the handler takes about a tenth of its time. The rest is the round trip's wake-ups.
The prototype reached 259 and 500 MB/s with the kernel's writeback cache. That cache accepts a `write` without asking the mount, so
`EDQUOT` and `ENOSPC` would again reach only `close`. And a cached read through `O_RDWR` looks like a page fault, which is how the mount
learns that writers must share a working copy ([open-files.md](open-files.md)). FUSE over io_uring would shorten the round trip itself.

The mount's own request loop later raised the two rates from 44 to 48 and 58 to 60 MB/s per mount to 69 and 110, in two alternating pairs. A third pair on a busy host
went from 27 and 44 to 37 and 73. The targets are 80 and 475.

A second look, by reasoning and without a build, found no safe design even for the reads. The kernel fixes a descriptor's inode and
`FOPEN_DIRECT_IO` at its open, and has one size and one page cache per inode. So the first `O_RDWR` open must be decided before a second is known.

| The first open is cached, and | What breaks |
| --- | --- |
| The second gets another inode | If both map the file later, their mappings are not coherent, and one's stores are lost |
| The second gets direct I/O on the same inode | Its writes raise the shared size. The first then reads the padding of its last cached page as zeros, with no request that could prevent it |
| The second shares the working copy | Two unrelated writers mix their versions |
| `/proc` tells a page fault from a `read` | A fault on a page that a `read` has cached sends no request. Kernels before 6.6 can use such evidence only because a wrong guess makes `mmap` fail there |
| Writes are cached too, against a reservation | The mount learns of the bytes only at writeback, so no reservation bounds them. The writeback cache also applies to the whole connection |

## Seen on a running cluster

Single runs, with default caches.

| Case | Target | Result |
| --- | --- | --- |
| Merge of 300 files of 5 MiB, 64 KiB at a time: bytes served per byte | 1.05 | 1.02 |
| 2,000 random reads of 2 TiB, after 2,000 others: metadata calls per read | 0.05 | 0.01 |

The first reads of such a file still fetch up to 512 pages of its block list.

## The wave and `hotfile`

Idle machine, 8 mounts, three alternating runs. The first run before the change was slow in all its phases.

| | Before | After |
| --- | --- | --- |
| Wave of 500 jobs, thousands per hour | 341, 493, 489 | 488, 513, 508 |
| `hotfile`, seconds for all readers | 1.15, 0.54, 0.55 | 0.56, 0.58, 0.52 |

## Large reads and the detection of scans

A scan is detected from the completions of its requests, which could be 512 KiB out of order. One large `read` has more in flight. Six scans of 68 MiB
got 3 or 4 batches each with reads of 128 KiB, and 1 to 4 with reads of 8 MiB. A test that read the file with `io.ReadAll` often got none.
A trace showed the cause (K168): requests grow to 1 MiB, so after one swapped pair the scan's end stayed a whole request behind, and no later one continued it.
The tolerance is now at least four times the length of the request, and the test reads with `io.ReadAll` again. `TestSwappedLargeRequestsContinueAScan` has the swap.
