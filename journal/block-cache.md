# Block cache, read-ahead and the cost of a byte

All runs have 3 metadata and 6 storage nodes on one 32-core AMD EPYC guest, with TLS. "Quiet" runs had the machine to
themselves, alternated the two builds and are given as the three results of each. The others shared it.

## Cache of fragments

A random read needs 64 KiB of a 4 MiB block and a stream needs all of it, often at the same time. The cache therefore
holds disjoint verified ranges of each block, and a miss fetches only the gaps between ranges that are cached or in
flight. Buffers are pooled and reference-counted, which is why this is not a library cache.

| Cold 64 KiB reads at random 4 KiB offsets | Bytes fetched per byte read |
| --- | --- |
| `pread` | 1.9 (two 64 KiB groups and the 4 KiB hash tree, less what earlier reads cached) |
| `mmap` | 2.8, which misses the target of 2. The kernel asks for 128 KiB around each fault, which spans three groups |

## One stream: bound by the kernel, not by the client

The client prefetches up to 64 MiB, yet a cold stream runs at 1.04 to 1.06 GB/s (quiet). The kernel keeps one 128 KiB
READ in flight, and each takes about 106 µs, mostly two cross-core wake-ups.

| `read_ahead_kb` (quiet, each after a wave; 512 MiB stream, 64 MiB mapped files) | Stream, MB/s | Random `mmap`, MB/s |
| --- | --- | --- |
| 128, the default | 916, 868, 876 | 369, 383, 413 |
| 256 | 1,115, 1,110, 1,167 | 306, 344, 334 |
| 512 | 422, 1,225, 1,187 | 134, 267, 297 |
| 1,024 | 1,513, 1,109, 1,539 | 144, 126, 304 |
| 4,096 | 936, 1,879, 1,773 | 247, 528, 506 |

The rows for 512 and 4,096 are from the build with 32 MiB of heap headroom (below), and their first results from a run
in which the host starved the guest. The same setting sizes the read around a page fault. The last `mmap` row looks good
only because a few faults fetch the whole small file; in a 30 GB index each would fetch 4 MiB. The default stays,
and `mount.read_ahead_size` raises it. So the target of 1.5 GB/s is met only with that setting.

Pushing pages with FUSE_NOTIFY_STORE would need no READ at all. It was not built: the call sleeps uninterruptibly on a
page that a pending READ has locked, so a mount that is killed at that moment could never exit.

## What else bounds a cold read

These runs shared the machine (load average 60 to 95), alternated the variants, and read a 1 GiB file through a new mount.
They do not verify the bytes in the reader.

The account above holds for calls of up to 128 KiB. On Linux 7.3 a call of 1 MiB already gives READs of 1 MiB. The reading
thread is then busy for 80 to 90% of the run, and three quarters of its `read` calls go to allocating page-cache pages and
submitting READs. The READ handler takes 0.1 s per GiB, so the client's prefetch is deep enough.

| Stream of 1 MiB calls | MB/s | Default in the same runs | Outcome |
| --- | --- | --- | --- |
| `read_ahead_size` of 4 MiB | 1,088, 950, 1,159 | 977, 1,030, 1,094 | No clear gain under load, unlike the quiet runs above |
| The same with calls of 128 KiB | 1,396, 1,422 | 1,003, 887 | An eighth of the READs |
| `O_DIRECT` | 1,167, 1,313, 1,380 | 977, 1,030, 1,094 | The reader's CPU falls from 0.8 to 0.15 s. As a default it would lose the shared page cache. |
| A second thread of the reader calls `POSIX_FADV_WILLNEED` | 1,641, 1,053, 1,527 | 977, 1,030, 1,094 | Not built into the mount, which would need a descriptor of its own file system, and would be charged for the pages |
| `MADV_HUGEPAGE` on buffers of 2 MiB or more | 658, 810, 882 | 917, 1,184, 1,008 | A wrong guess: page faults fell from 84,000 to 24,000, but the mount's CPU rose from 2.3 to 3.0 s |

`bufpool` loses no significant number of buffers to collections: the page faults of a stream equal the mount's final
resident size. The target of 1.5 GB/s with default settings is still missed.

A cold random `pread` of 64 KiB takes about 1.3 ms under this load, of which the storage node's handler takes 0.1 ms. The
profile of mount and reader is flat: 24% context switches and wake-ups, 6% page faults, 6% goroutine stack growth.

| Change | Result | Kept |
| --- | --- | --- |
| Grow a get's stack once, before the call | Stack growth from 6.2, 5.8, 5.9% to 2.7, 2.3, 2.9% of CPU. Faster in five of seven pairs, which is within the noise. | Yes |
| Timer slack of 50 µs, not 500 µs | 38, 46, 49 MB/s against 44, 44, 50 | No |
| Kernel read-ahead of 64, 32 or 16 KiB, for `mmap` | 3.7, 2.9 and 2.8 times the bytes against 3.9, at 27 to 46 MB/s against 41 and 53 | No |

None of these read-ahead sizes meets the `mmap` target of 2: the kernel reads before and after each range, and each side costs a
whole 64 KiB group.

## Copies

CPU time of a mount per MiB, from profiles on the shared machine:

| | System calls | AES-GCM | User-space copies | BLAKE3 | Total |
| --- | --- | --- | --- | --- | --- |
| Cold read, before the change below | 0.72 ms | 0.40 ms | 0.46 ms | 0.31 ms | 2.1 ms |
| Write of three copies | 1.29 ms | 0.98 ms | 0.84 ms | 0.37 ms | 3.9 ms |

A read made three copies in user space: two inside and around `crypto/tls`, and one from the cache to the reply. The last
is gone, since a READ now replies from the cache's buffer. The expected gain for a stream did not appear (quiet: 355,
1,042, 1,049 MB/s before; 956, 1,055, 1,037 after), because wake-ups dominate. Random `mmap` reads went from 194, 412, 405
to 445, 449, 440 MB/s. Both builds also differed in heap pacing. One trap: go-fuse calls `Done` on a plain result *before*
it writes the bytes, so the reply must use the vectored interface.

## Heap pacing

Go lets the heap grow to twice its live size, so a mount with a full cache of 256 MiB reached 748 MiB after 192,000
`stat` calls. Buffers have no pointers, so the guess was that frequent collections would be nearly free.

| Headroom (quiet wave, 8 mounts) | CPU of all mounts, s | Largest peak resident size, MiB |
| --- | --- | --- |
| Go's default | 205, 159, 163 | 917, 880, 910 |
| About 32 MiB, same run | 170, 177, 187 | 485, 471, 486 |
| About 32 MiB, a later commit | 217, 157, 153 | 478, 481, 452 |
| The live heap, within 32 to 224 MiB (chosen), same run | 143, 134, 135 | 804, 777, 789 |

The guess was wrong: tight pacing halved the memory and cost 7 to 14% more CPU. The wave is the main job, so the
headroom is now only capped. 5,000 open files written in 20 rounds of 16 KiB peak at 828 MiB. `GOGC` overrides the pacing.

## Disk cache

| 512 MiB stream after a restart of the mount (shared machine) | MB/s | CPU of the mount, s |
| --- | --- | --- |
| No disk cache | 664, 718, 690 | 1.5, 1.4, 1.4 |
| Filling it | 438, 371, 487 | 4.1, 3.7, 3.9 |
| Reading from it | 897, 769, 847 | 0.8, 0.7, 0.8 |

It is off by default: a first read costs 2.7 times the CPU, and the kernel's page cache already keeps what fits in
memory. Turn it on for references that exceed memory or must survive a restart. The files were in the page cache here.

## Where a cold read's time goes

A trace of the system calls and wake-ups of one cold `pread` of 64 KiB, about 1,050 µs on a lightly loaded machine:

| Step | µs |
| --- | --- |
| The reader allocates 16 pages and sends READ | 50 |
| Four wake-ups: mount, node, mount, reader | 200 |
| The mount, from READ to its request | 210 |
| The node: two wake-ups of idle threads, index, two reads, TLS | 270 |
| The mount receives into new pages, decrypts and verifies | 280 |
| It copies the reply | 30 |

Twice MooseFS's rate would need 390 µs. No step dominates, and each runs on a core with cold caches.

| Change | Result | Kept |
| --- | --- | --- |
| Header and payload in one `writev`; a second goroutine used to send the payload | See below | Yes |
| A range with its hash tree stays in the size class of 64 KiB | Such a fragment costs 68 KiB of the cache, not 130 | Yes |
| The reader's goroutine fetches | Median 1,090 to 1,260 µs against 1,040 to 1,330 | No |
| The same, and it calls the node itself, without hedging | 1,000 to 1,120 µs | No: a tenth, for a second path around the quorum |
| Timer slack of 50 µs | 1,240 to 1,430 µs | No |
| Huge pages for the heap ([shared-disk.md](shared-disk.md)) | 40 to 44 MB/s against 46 to 53 | No |
| A file's first block in four parallel gets | `read_4k` from 7% slower to 21% faster | No: a mount can serve only whole blocks to its peers |

`bench ops` on an idle machine, 0.1.0 and commit 8e15f68 in turn, MB/s. The newer build has other changes too. The first run of
0.1.0 met memory that the guest had never touched.

| Phase | 0.1.0 | Now |
| --- | --- | --- |
| `random_read_64k` | 278, 541, 502 | 658, 609, 616 |
| `random_mmap_64k` | 204, 391, 430 | 374, 408, 399 |
| `read_1m_one_stream` | 362, 995, 935 | 1,056, 1,134, 1,125 |
| `read_4k` | 1,484, 2,463, 2,415 | 2,647, 2,493, 2,456 |

**Smaller verified ranges would not help `mmap`.** For 2,048 aligned ranges of 64 KiB the kernel sent 3,400 READs of up to 128 KiB,
and the mount fetched 457 to 477 MB, little more than they ask for. A fault reads 128 KiB around itself, and the same range then
reaches the mark that starts the next 128 KiB. A short reply would mean the end of the file, and a failed one leaves pages that are
later read one at a time. `MADV_RANDOM` in the application turns both reads off.

**A stream of 1 MiB calls is bound by the reader's thread.** It spends 0.7 s per GiB in the kernel, two thirds of it adding 4 KiB
pages to the page cache, so it reached at most 1.4 GB/s without looking at the bytes. Linux 7.3 used no large folios here. The
read-ahead size belongs to the mount, and `FOPEN_DIRECT_IO` is fixed at the open, before the size of the calls is known; it would
make each 4 KiB call a round trip. Only `O_DIRECT` in the application, or pages added by another thread, avoid that cost.
