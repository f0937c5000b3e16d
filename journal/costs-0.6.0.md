# What the rules for open files and `atime` cost the wave

Release 0.5.0 (31886546) and ab08cb60 ran alternately, three times each, with the whole cluster on tmpfs on an otherwise idle virtual
machine of 32 AMD EPYC cores. The table has every run, in thousands of jobs per hour in the middle of the run. Both medians are within
the range of 0.5.0, whose own runs differ by a third, so a cost of a few percent would not show.

| Jobs run as | 0.5.0 | ab08cb60 |
| --- | --- | --- |
| Root | 571, 674, 762 | 674, 664, 687 |
| Another user | 469, 536, 595 | 490, 548, 547 |

```sh
mounts=$(vulcan cluster up --dir /dev/shm/vulcan --mounts 4 | tail -n 1)
chmod 777 "${mounts%%,*}"
vulcan bench wave --scale 0.5 --mounts "$mounts"
setpriv --reuid 2001 --regid 2001 --clear-groups vulcan bench wave --scale 0.5 --mounts "$mounts"
```

## After the speed work

0.5.0 and be3ba904 ran alternately in the same way, three times each. CPU time is that of the whole machine, with the benchmark's own
generation and verification of bytes. No job failed.

| Jobs | Build | Thousand jobs per hour | Mid-run | p99, ms | CPU per job, ms |
| --- | --- | --- | --- | --- | --- |
| Another user's, 16 per mount | 0.5.0 | 490, 551, 544 | 521, 575, 585 | 913, 639, 635 | 221, 181, 180 |
| | be3ba904 | 705, 633, 674 | 738, 661, 713 | 506, 553, 565 | 126, 135, 129 |
| Another user's, 128 per mount | 0.5.0 | 459, 553, 518 | 777, 833, 916 | 6,652, 5,702, 6,128 | 238, 194, 196 |
| | be3ba904 | 684, 608, 648 | 934, 877, 924 | 4,145, 4,719, 4,358 | 133, 145, 138 |
| Root's, 16 per mount | 0.5.0 | 545, 745, 659 | 600, 797, 688 | 934, 582, 582 | 211, 139, 149 |
| | be3ba904 | 744, 709, 706 | 770, 764, 733 | 489, 520, 532 | 121, 126, 127 |

For other users the medians improve 1.24 times in rate, by 29% in CPU and by 13% in p99. The targets were twice, a half and a half. Root's
median is within the range of 0.5.0. At 187 jobs a second and 129 ms each, the wave keeps 24 of the 32 cores busy.

## The release

The release candidate bf5598d7 ran `vulcan bench wave --user USER` (2,000 jobs) on 8 mounts, with the cluster on tmpfs and its own binary as the driver
of every system. It alternated with 0.5.0 and MooseFS on one idle machine, and with the first baseline, 2bc42754, on another. CPU time is that of the
whole machine, including the set-up, so it exceeds the figures above. No job failed.

| System | Jobs | Thousand jobs per hour | Mid-run | CPU per job, ms |
| --- | --- | --- | --- | --- |
| 0.5.0 | Another user's | 457, 577, 607 | 524, 641, 621 | 271, 194, 195 |
| bf5598d7 | | 671, 774, 722 | 753, 829, 751 | 164, 151, 160 |
| bf5598d7, `--sealed` | | 776, 878, 809 | 883, 976, 902 | 149, 136, 146 |
| MooseFS, changelog not synced | | 496, 490, 485 | 564, 542, 541 | 180, 187, 184 |
| 0.5.0 | Root's | 696, 689, 729 | 763, 767, 796 | 164, 165, 163 |
| bf5598d7 | | 709, 757, 710 | 775, 846, 751 | 158, 151, 160 |
| Baseline, second machine | Another user's | 369, 482, 484 | 413, 503, 518 | 306, 196, 198 |
| bf5598d7, second machine | | 777, 789, 779 | 828, 859, 805 | 142, 146, 147 |

The p99 of a job was 2,458, 1,606 and 1,597 ms for the baseline, and 1,081, 1,204 and 1,098 ms for the candidate. It was not recorded on the first machine.
The gain over 0.5.0 is the same as at be3ba904, so the later work added nothing measurable. [fuse-requests.md](fuse-requests.md) has the bottleneck.
