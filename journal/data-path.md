# The data path: what a byte costs, and what limits one stream

## Problem

The targets per mount were 2 GB/s for one cold stream, 1 GB/s for one writer, 5 GB/s of reads in all, and half the CPU per byte of 0.5.0. Transfers and
storage nodes also take about 30 of a wave job's 97 ms.

## Where the CPU goes

Shares of `perf` samples before these changes, with 8 streams through one mount and all nodes on tmpfs, in a virtual machine (AMD EPYC).

| | Write: mount | Write: three nodes | Read: mount | Read: node |
| --- | --: | --: | --: | --: |
| CPU s/GB | 3.7 | 7.8 | 1.4 | 1.3 |
| AES-GCM, at about 4 GB/s | 21% | 11% | 19% | 25% |
| Copies in and around `crypto/tls` | 10% | 4% | 8% | 11% |
| Socket calls | 26% | 7% | 13% | 24% |
| BLAKE3 | 6% | 6% | 17% | |
| `/dev/fuse` or the segment file | 9% | 47% | 19% | 24% |
| Other copies and page faults | 12% | 9% | 5% | |

The first five rows are 72 to 84% of each column, and follow from TLS, three verified copies and FUSE. So half the CPU per byte is out of reach
without dropping one of them. This kernel has no TLS module, and Go's AES-GCM uses no vector instructions wider than 128 bits. Sealing a block once
for all three nodes, outside TLS, would save about a quarter of the mount's CPU for writes *(estimated)*. It would be a protocol of our own, which is ruled out.

## Changes

Unless marked as quiet, the figures are from a heavily loaded machine, with the builds on the same five cores.

| Change | Its own gain | Cost |
| --- | --- | --- |
| Hash in place, with the library's compression functions | `BenchmarkBuildTree`: 3.7 and 4.4 GB/s before, 5.3 and 6.0 after | The walk of the tree is ours. A test compares it with the library's |
| Socket calls that do not enter the scheduler | CPU of all nodes per small save: -3, -1, -6% | A write of up to 16 chunks cannot be preempted |
| Up to five segments of large blocks at once, while a batch reaches 300 MB/s | `BenchmarkPut`, 4 MiB, 32 writers, tmpfs, with the new hashing: direct 1.1 to 1.3 GB/s before, 1.9 to 3.1 after; cached 1.1 to 1.5, and 1.7 to 2.5 | Up to 46 MiB more buffers per fast disk |
| No `stat` of the lock file before the check of free space | That check was 8% of a node's samples for small puts | |
| The page loader serves one scan from 16 MiB on, in requests of 256 KiB | Quiet, one run with huge pages too: one cold stream from 1.2 to 2.0 GB/s | Its pages count towards the mount's cgroup. Its requests had to get the scan's user, or they would escape `vulcan limit`. A user with a cap on bytes gets no batches |
| A read of up to 32 KiB at offset 0 fetches 128 KiB | 100 signatures of files of 5 MiB: 400 MiB before, 13 after | One more get for a file that is read in small calls. A first call of 128 KiB still fetches 4 MiB |

Against 0.5.0 on a quiet machine, in three runs of 25c7a013: one cold stream read 2.07 to 2.15 GB/s instead of 1.0 to 1.2, one writer reached 1.2 to 1.4 instead
of 1.1 to 1.3, and eight readers 4.5 to 4.7 instead of 4.0 to 5.0. Their target of 5 is missed.

## Huge pages in mounts

The suspicion was that they slow a new mount's first stream. They do not. These are GB/s in alternating runs on a quiet machine with tmpfs, with files of 1 GiB and calls of 1 MiB.

| | First write | Second write | First read | Eight readers of 256 MiB |
| --- | --- | --- | --- | --- |
| Huge pages | 0.93, 1.00, 1.00 | 1.09, 1.12, 1.22 | 2.10, 2.26, 2.21 | 4.47, 4.51, 4.64 |
| Small pages | 0.76, 0.81, 0.86 | 0.96, 1.10, 1.05 | 1.99, 2.15, 1.93 | 4.00, 4.34, 4.38 |

## The wave's data

On a quiet machine, a job of `bench wave --scale 0.5` made 10.5 puts and 11 gets, which moved about 11 MB. They took 29 ms of the storage nodes' CPU, and 18% of
the mounts' 63 ms. Its puts and gets lasted 45 ms in all, of the job's 343 ms in system calls.

| Share of the storage nodes, in profiles of a quiet and a busy machine | % |
| --- | --: |
| Wake-ups and context switches | 21 |
| New pages and copies of tmpfs | 21 |
| AES-GCM | 10 to 11 |
| BLAKE3 | 7 to 9 |
| Copies in the process, two of three inside `crypto/tls` | 6 to 8 |
| The index | 7 |
| `statfs`, `fstat` and `stat` | 4 |

The first two of those three calls are gone from a put, which by that profile saves about 2% of a node. Ranges are now verified in place too. Neither gain exceeds the noise of a wave.
Each further item that TLS and three verified copies leave open is under 1% of the job's CPU.

## What failed

| Attempt | Result |
| --- | --- |
| Huge pages for large buffers | A tenth of the page faults, but more system time on a cold heap. In a quiet virtual machine, two of three runs were 3 times slower, as was one run of 0.5.0 |
| `MADV_POPULATE_WRITE` on new buffers | No difference: the cost is the page, not the fault |
| Huge pages and paced collection in storage nodes, in the wave | A fifth of the page faults. CPU per job: 54.7, 33.4 and 30.0 ms against 57.8, 33.3 and 29.6 in simultaneous runs |
| Socket writes of 1 MiB and a heap ballast, in the same runs | 56.9, 32.3 and 30.7 ms |
| Paced garbage collection in storage nodes | No difference |
| Socket buffers of 64 KiB or 1 MiB instead of 256 KiB | No difference |

## Slow streams after a wave

Streams with spill files and periodic `fdatasync` had been 2.5 times slower in two of three runs that followed a wave. The guess was that the wave's
latencies make later puts look late, so that hedges misplace blocks. That is wrong: 16 such jobs after a wave caused at most 8 hedges and no repair.

In a fresh virtual machine, three of six runs were 2 to 5 times slower in most phases, also before the wave and with 0.5.0. In those runs the virtual CPUs
waited for the host for 460 to 1,500 s in total, against 20 to 80 s in the others. The probable cause is guest memory that the host has not backed yet:
tmpfs takes new pages for three copies of each byte, and zeroing new pages is the largest item in a storage node's profile.

On a disk, the cause is the virtual device. Eight jobs each read 64 MiB, wrote and read two spill files of 32 MiB, and wrote 64 MiB with an `fdatasync` per 32 MiB.
Three rounds on a quiet machine took 1.21, 4.94 and 6.39 s. MooseFS with an unsynced changelog then took 1.72, 1.86 and 2.11 s, on the blocks that Vulcan had just freed, so the order may favour it.
Six plain writers with `O_DIRECT` and `fdatasync`, on another such machine, also fell from 2,200 to between 370 and 580 MB/s after 6 GB, and recovered later.
In one slow round there, 43 of 192 puts were hedged, and the saves' stamps reread 516 MB. That added 30% to the disk's traffic, because all nodes shared it.

## `rsync --sparse`

Version 3.4.1 makes one `write` per KiB. The copy of 32 MiB took 7 times as long as without the option, and three quarters of the mount's samples were
outside the handler, mostly the FUSE round trip. Only the kernel's writeback cache would remove that, and it hides `EDQUOT` from `write`
([read-ahead](read-ahead.md)). Version 3.5.0 makes larger calls, and took 1.6 times as long.
With writes of 1 KiB the handler is a fifth of the mount, so even a free one would leave a factor of about 6, against the target of 5.
