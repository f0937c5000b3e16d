# What a node carries, and the full size with release 0.6.0

## Questions for separate machines

One machine has one disk, shares its cores between clients and servers, and allows 20,000 descriptors per process. It cannot answer these:

1. What does one storage node carry from and to its disk, what does one metadata node carry, and does that add up over 3, 6 and 12 nodes?
   The smallest set is 3 + 12 servers and 24 clients of 4 cores.
2. How long do 2,540, 5,000 and 10,000 clients take to connect and to resolve a new tree at once, when they do not share the servers' cores? The same machines suffice.
3. Does the wave fail no job and keep its calls under 3 s with 600 storage nodes and 2,540 mounts, and what do failures at its peak cost?
   A rehearsal at 1/20 gives the rate for linear scaling.
4. How does the wave compare with earlier releases and other systems when each node has its own cores and disk? That takes 17 machines.
5. The full size ran slower than release 0.4.0 had on other machines. Is that the machines or the code? Release 0.5.0 and this one must alternate on
   the same machines, at 1/5, which is the smallest size whose puts can bypass a slow machine and whose shards grant long leases.

## Results

[scale.md](../docs/reference/scale.md) has the tables. Node capacity ran on c88999e0, the first full-size wave and the one with failures on 45788a3d, and the second,
the metadata load and 1/20 on that commit's successors with the change below. 1/5 ran on d366380b with that change, and its third run on 48a8395a.

**The hosts decided much.** Steal time was 0 to 70% per machine, and the first run on new machines was often the slowest. An earlier 1/20 cluster, one of whose three storage
machines lost a third of its time, ran at 395 (504) thousand jobs an hour with a longest call of 7 s. Against it, the full size would be at 30% (48%) of linear.
The wave with failures followed the first on the same cluster, during its repair. The failures came 10 s after its first publication.

| 1/5, alternating, thousand jobs per hour (mid-run) | 1 | 2 | 3 |
| --- | --- | --- | --- |
| This release, which ran first | 914 (1,924) | 1,938 (2,822) | 1,690 (2,507) |
| Its longest call, s | 9.6 | 5.2 | 4.5 |
| Release 0.5.0 | 1,663 (2,095) | 1,819 (2,626) | 1,788 (2,960) |
| Its longest call, s | 5.4 | 4.0 | 3.5 |

That shows neither a gain nor a clear loss, although this release had the longer call in each pair. Release 0.4.0 ran at 4,106 (6,692) at full size, as root and on other machines,
so a loss that appears only at that size is not excluded.

**Slow saves.** The p99 of `fdatasync` was 3.26 s, which is a put's hedge after 1.1 s plus the 2 s for which the check of its copies waited for the bypassed owner.
The check now asks the other candidates after 100 ms, and the next run had 2.15 s. That run also had more starved machines and other commits, and its longest save was no shorter.
What remains, by reading: if a starved node holds the third copy, the check times out, a stamp waits for that node again, and the block is fetched and put again. Those steps
can repeat after the commit. 12,550 stamps took 1.7 s on average. A stamp that skips the node which has just failed the check is the next thing to try.
The control leader declared 61 storage nodes impaired in the first run and only one in the second.

**Slow metadata calls** in the second run coincided with one machine at 90% load and with overdue disk I/O, whose shards moved away and back. There were 41 changes of leader in 150 s.

**Storage nodes.** An earlier series of 3 s gave 508, 340 and 316 MB/s read per node with 3, 6 and 12 nodes, and 323, 259 and 218 written, over the whole run.
The target's mix reached 82%, 56% and 54% of its reads. The plateau was 540 to 580 MB/s at both sizes, so the whole-run figure mostly measures the slowest client.

**Mistakes.** The first cold-start series started its clients before the tree existed. The first metadata series had 35% mutations, because leases answered most reads.

## 17 machines

[performance.md](../docs/reference/performance.md#the-wave) has the runs. Their order was MooseFS, CephFS, the baseline, 0.5.0, the baseline, 0.6.0, MooseFS, 0.5.0, 0.6.0, 0.5.0,
0.6.0, the baseline, MooseFS, 0.6.0 and 0.5.0. The last pair was added because the first three runs of 0.6.0 had the lower median. Its two slow runs were next to the
baseline's two slow runs, which suggests the hosts, but steal time was not recorded. An earlier run of 0.6.0 was stopped without a report after 60 s, because the script's fixed
time slots were too short. CephFS printed its report just before its limit of 150 s ended the command, and was not repeated. The runs at 1/5 overlapped the first six, on other machines.

## Is the main job slower than with 0.5.0?

The runs above cannot tell. On 17 new machines, clusters of 0.5.0, format 6 (ebe0d7c0) and the candidate stay up together, and short waves rotate between them.

| 1,200 jobs at scale 0.25 | Thousand jobs per hour | Median | Mid-run | Median |
| --- | --- | --: | --- | --: |
| 0.5.0 | 340, 290, 348, 394, 304, 322, 370 | 340 | 456, 448, 412, 507, 417, 455, 498 | 455 |
| Format 6 | 325, 315, 272, 360 | 320 | 419, 505, 428, 498 | 463 |
| d5eabfa3 | 404, 337, 346, 372, 385, 297, 317, 406 | 359 | 498, 535, 422, 458, 540, 447, 451, 476 | 467 |

No loss shows, and the gain of 3 to 6% is within the noise. No job failed. An eighth run of 0.5.0 was cut off by the time limit of its batch.
