# Suspected stale reads that were not reproduced

Found by an independent model that compared the manual and this journal with the promises.

## Attempts

| Suspicion | Attempt |
| --- | --- |
| An open by name missed two saved lines, once ([audit](../audit.md)) | 30,480 opens on two mounts during 2,229 appends, at a load average of 180: none was stale. The earlier invalidation of pages at an open has also been replaced since |
| Before Linux 6.16, an open on the same mount just after `munmap` misses a WRITE ([review](../library-review.md)) | `TestWriters` passes on 6.1, with `OpenAfterUnmapSeesMappedWrites` (100 rounds) |
| Before Linux 6.6, a cached read-write descriptor shows zeros after its base has shrunk ([races](../kernel-races.md)) | `TestReadsOfResizedFiles/ReadWriteDescriptorReadsNoZerosAfterShrinking` (18 cases) passes on 6.1. The mount now lowers the kernel's size after such a move, on every kernel |
| Before Linux 6.11, a page fault shows uninitialized memory after growth ([review](../library-review.md)) | `TestReadsOfResizedFiles/MappingHasZerosBeyondTheEndAfterGrowth` (19 appends) passes on 6.1. Growth no longer stores a byte into a page |

Each test ran once on Debian's 6.1.0-61. That guest has one CPU, so races between CPUs cannot show. Debian's `fuse_notify_store` already
zeroes the remainder of the page, so the last test says nothing about a kernel without that fix.
