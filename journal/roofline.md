# Roofline of one wave job

**Problem.** The wave ran at about 500,000 jobs an hour on 32 cores (3 metadata nodes, 6 storage nodes, 8 mounts), and nothing said how
far that was from the hardware's limit, or which limit was nearest.

## What a job needs

Counters of all processes after a wave of 2,000 jobs at release 0.1.0, divided by 2,000. They include the set-up, which writes about one
file and 0.9 MB per job.

| Resource | Per job |
| --- | --- |
| FUSE requests | 614: 488 LOOKUP, 25 READ, 24 RELEASE, 21 WRITE, 16 OPEN, 10 FLUSH, 8 CREATE, 6 UNLINK, 4 FSYNC, 12 others. No GETXATTR or ACCESS to speak of, and under 0.5 GETATTR |
| LOOKUPs that a directory lease answers | About 400 |
| Linearizable reads | 91: 81 lookups, 9 inode reads, 1.4 listings |
| Mutations | 30, of which 10 are commits and 1.75 renames between directories |
| Synced appends to the Raft log, all three nodes | 11.5 |
| Puts | 10.5 blocks and 2.6 MB; with copies, 32 and 8.0 MB |
| Gets | 13 and 3.1 MB |
| Bytes copied through `/dev/fuse` | 3.7 MB read, 2.6 MB written |
| Context switches | 1,100 in the mounts, 360 in metadata nodes, 340 in storage nodes |
| CPU | 74 ms in the mounts, 40 in metadata nodes, 42 in storage nodes, 32 in the benchmark (25 of them in the kernel): 188 ms |

## Limits

The unit costs come from micro-benchmarks on a 14-core virtual machine of the same kind, so the products are estimates.

| Work | Unit cost | CPU per job |
| --- | --- | --: |
| BLAKE3 of 13.7 MB, at the writer, three nodes and the reader | 5.5 GB/s | 2.5 ms |
| TCP with TLS for 11.1 MB, both ends | 0.5 GB/s; AES alone 2.8 GB/s at each end | 22 ms |
| Copies through `/dev/fuse` | 2 GB/s | 3 ms |
| 614 FUSE requests | 23 µs if caller and daemon share a core | 14 ms |
| 166 calls, without Raft's messages | 41 µs on one core | 7 ms |
| The benchmark's own code (measured) | | 7 ms |
| **Sum** | | **56 ms** |

| Limit | Jobs per hour |
| --- | --: |
| CPU at the unit costs | 2,100,000 |
| CPU as measured, about 160 ms without the set-up | 720,000 |
| Latency on an idle machine: 128 concurrent jobs of about 115 ms (90 µs per request, 0.3 ms per read, 0.7 ms per mutation or put) | 4,000,000 |
| The kernel's rename lock: 8 mounts, 1.75 renames per job, held for 21 ms (a RENAME of 15 ms and two reads of 3 ms) | 780,000 |

Two limits were near, and both are far from the unit costs.

1. **The rename lock** was about 70% busy, and a job spent 110 to 150 ms in `rename`. A rename now takes one commit
   ([staged-renames.md](staged-renames.md)). Moving the two reads out of the lock worked but was not safe ([early-reads.md](early-reads.md)).
2. **Sleeps and wake-ups.** Nearly every request and call puts one thread to sleep and wakes another on an idle core, which in a virtual
   machine goes through the hypervisor. The kernel's context switch and wake-up were 38% of a mount's samples, against about 6% for AES and
   BLAKE3. Two thirds of the requests are LOOKUPs of leased directories. Only the kernel's cache removes them, and it cannot be made safe
   ([fuse-requests.md](fuse-requests.md)). Serving them more cheaply gained little ([scheduler-overhead.md](scheduler-overhead.md)).
