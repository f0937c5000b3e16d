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

## What failed

| Attempt | Result |
| --- | --- |
| Huge pages for large buffers | A tenth of the page faults, but more system time on a cold heap. In a quiet virtual machine, two of three runs were 3 times slower, as was one run of 0.5.0 |
| `MADV_POPULATE_WRITE` on new buffers | No difference: the cost is the page, not the fault |
| Paced garbage collection in storage nodes | No difference |
| Socket buffers of 64 KiB or 1 MiB instead of 256 KiB | No difference |

## Slow streams after a wave

Streams with spill files and periodic `fdatasync` had been 2.5 times slower in two of three runs that followed a wave. The guess was that the wave's
latencies make later puts look late, so that hedges misplace blocks. That is wrong: 16 such jobs after a wave caused at most 8 hedges and no repair.

In a fresh virtual machine, three of six runs were 2 to 5 times slower in most phases, also before the wave and with 0.5.0. In those runs the virtual CPUs
waited for the host for 460 to 1,500 s in total, against 20 to 80 s in the others. The probable cause is guest memory that the host has not backed yet:
tmpfs takes new pages for three copies of each byte, and zeroing new pages is the largest item in a storage node's profile.

## `rsync --sparse`

Version 3.4.1 makes one `write` per KiB. The copy of 32 MiB took 7 times as long as without the option, and three quarters of the mount's samples were
outside the handler, mostly the FUSE round trip. Only the kernel's writeback cache would remove that, and it hides `EDQUOT` from `write`
([read-ahead](read-ahead.md)). Version 3.5.0 makes larger calls, and took 1.6 times as long.
