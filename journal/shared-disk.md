# The wave's puts on one shared disk

**Problem.** In a wave on one machine a put took 17 to 28 ms and a metadata commit 6 to 7 ms, with the disk busy over 90% of
the time. All figures are from 32-core virtual machines with ext4 on one virtio disk. "Idle" ones had the machine to themselves.

## Roofline

| Per job | Amount | Cost |
| --- | --- | --- |
| Bytes | 1.3 MB, three times | 2.6 ms of the disk at 1.5 GB/s |
| Puts | 9, of which 6 have at most 4 KiB; 27 records | A sync of overwritten zeros is 2 requests, and one of an append 4, at 20 to 30 µs each |
| Flushes | About 24, with the metadata logs' | The kernel merges concurrent ones |
| Hashing | Once in the mount and once per copy | 1 ms of CPU |
| TLS | 7 MB with the gets, at both ends | 5 ms of CPU |

With the sequencer a wave writes 8.7 GB. The disk moved at most 1.3 GB/s of this mix, which bounds the wave near one million jobs
per hour. Write amplification is 2 to 3%, all of it hedges; the index and padding do not show.

The disk behaves as one FIFO server whose cost depends on the number of physical ranges in a request. Six writers of 4 MiB with
`O_DIRECT` and `fdatasync` got 792 and 767 MB/s from deliberately scattered pages, and 1,575 and 1,373 MB/s from huge pages.

## Options

`go test -run none -bench SharedDisk -benchtime 800x ./internal/storage/blockstore` replays the wave's puts and commits without a
network. Six idle rounds of all variants; the disk slowed by a tenth over them. Each row below the third changes the third.

| Variant | Jobs/s | Kept |
| --- | --- | --- |
| 0.1.0: direct writes of up to 4 MiB from the Go heap | 304 (280-333) | |
| Aligned chunks of 1 MiB | 306 (291-327) | Yes: it fixes the buffer's size |
| The same from huge pages | 324 (303-357), faster than 0.1.0 in every round | Yes |
| Chunks of 256 KiB; 512 KiB; 4 MiB | 326 (294-332); 322 (295-332); 319 (284-333) | No |
| Zero-filled segments for blocks of up to 128 KiB; 256 KiB | 319 (308-339); 308 (301-336) | No |
| `fallocate` of each segment | 318 (297-329) | No |
| No cached copy above 32 KiB | 326 (306-347) | No: fresh blocks would be read from the disk |
| No medium appenders | 320 (296-347) | No |

With huge pages a put above 4 KiB fell from 15.7 to 12.9 ms, and a commit from 3.9 to 3.5 ms. Recycled segments were not built: a
wave frees none.

**Wrong guess: that fewer bulk bytes in the disk's queue would speed up the commits.** In real waves on a shared machine, a
cached write that waits for each chunk gave log appends of 1.54, 1.69 and 1.46 ms, and with chunks of 256 KiB 1.84, 1.50 and
1.64 ms, against 2.06, 1.51 and 1.79 ms. The p99 of an output's `fdatasync` rose from 53-103 to 101-153 ms with the small chunks.

Blocks of 32 to 64 KiB were cached on the first owner only, but read from any. The small appender now takes them. The effect on the
wave was not measured by itself.

## CPU

The storage nodes have 17% of the wave's CPU, in a flat profile: system calls 42%, copies 11%, index lookups 9%, AES 10%, hash trees
9%. A filter before the index, or a hash tree without the library's two copies, would each save about 1% of the total, and neither
was built.

A guest that returns free memory to its host pays about 4 s per GB for the first touch of a page. In one wave that was 22% of the
nodes' CPU, for the cached copy, and in another nothing.

**Wrong guess: huge pages for the whole Go heap** (`MADV_HUGEPAGE` on 1 GiB that is then freed). Page faults fell from 1.8 million to
70,000 and user time by 7%. But huge pages come from the returned memory: system time rose from 132 and 125 s to 159 and 149 s, and the
wave lost 2 to 3%. It may pay on physical machines, where `transparent_hugepage=always` gives the same.

## A second wave

It was reported 20% slower, with disk reads. Two pairs on a shared machine gave 538 and 534, and 523 and 414 thousand jobs per hour. In
both the nodes read 700 to 900 MB: once idle, they drop the 550 to 650 surplus copies that hedged puts left, and three owners reread
each. Other load explains the slower pair as well as that does. Fewer hedges reduce the reads ([hedging.md](hedging.md)). A thorough
compaction that began on an idle node also went on after clients returned, and now stops; no gain of that was measured.

## One stream

`bench ops --parts large-io`, 1 GiB, idle, alternating. The disk's rate is from the same run: `fio` with six appenders of 4 MiB,
`O_DIRECT`, `fdatasync` and huge pages. The newer build (8e15f68) has other changes too. The first run met untouched memory.

| | One stream, MB/s | Disk, MB/s | Three copies over the disk's rate | Eight streams, MB/s |
| --- | --- | --- | --- | --- |
| 0.1.0 | 474, 627, 515 | 3,555, 2,065, 2,100 | 40%, 91%, 74% | 714, 802, 765 |
| Now | 761, 670, 629 | 2,585, 1,981, 1,723 | 88%, 101%, 110% | 936, 819, 770 |

Eight streams beat `fio`, so it understates the disk. Against them one stream has 81 to 82%.

## A slow node, and repair with collection

`vulcan-faulttest run SCENARIO --mounts 8`, commit 5e55230, idle, six rounds in two orders. In three rounds the guest's cores waited 9 to
31 s in all for the host's, and in the others 3 to 4 s. No job failed.

| Scenario | Thousand jobs per hour | p99, s |
| --- | --- | --- |
| `wave-healthy` | 556, 483, 481, 646, 531, 649 | 1.7, 2.4, 2.4, 1.2, 3.1, 1.2 |
| `wave-slow` | 586, 616, 622, 543, 463, 534 | 1.3, 1.4, 1.2, 2.4, 2.8, 1.9 |
| `wave-repair` | 504, 489, 470, 534, 593, 550 | 2.1, 2.5, 2.9, 1.6, 1.3, 2.3 |

By medians, repair with collection keeps 95% of the rate at 1.07 times the p99, and the slow node costs nothing. That is weak evidence:
over half of the runs, healthy ones too, have a p99 above 1.6 s and last 2 to 4 s longer, with about the same median job time. The cause
is [below](#the-stalls). The best runs with a fault have
96% (slow) and 91% (repair) of the best healthy rate.

The collection in `wave-repair` is the costly kind. In a separate wave with the same command it swept 2.4 GB, and the nodes read 3.4 GB to
compact down to 4% of garbage.

## The stalls

The disk's and the CPU's counters were sampled five times a second during 24 waves of 0.2.0 at scale 1, on an idle machine. A wave with its
set-up writes 14.9 GB within 15 s. In 16 of the waves the virtual disk fell from about 900 to about 480 MB/s, each time after 13.1 to 13.9 GB,
with a flush in progress throughout and the cores a third busy. That looks like the host's limit on dirty pages, which the guest cannot see.

| Waves | Jobs/s | p99, s |
| --- | --- | --- |
| 8 without the slowdown | 177 to 192 | 1.1 to 1.4 |
| 16 with it | 124 to 169 | 1.7 to 2.7 |

Three copies of the workload's own bytes are about 14.5 GB, so the system has nothing to remove. A slower file system writes the same bytes
over a longer time and may never reach the limit.
