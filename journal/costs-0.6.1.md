# What the fixes of 0.6.1 cost the wave

The fixes add work to saves, mappings and lookups, so the wave ran on 5b6af1da (0.6.0) and 2783aa10 alternately, after one warm-up of each.
The machine had 32 AMD EPYC cores and ran nothing else. The cluster was on tmpfs:

```sh
vulcan bench wave --mounts "$(vulcan cluster up --dir /mnt/wave/c --mounts 8 | tail -n 1)" --user nobody
```

| Commit | Thousand jobs per hour | CPU seconds of the machine, with start and set-up |
| --- | --- | --- |
| 5b6af1da | 768; 819; 820; 863; 873 | 317; 305; 306; 299; 301 |
| 2783aa10 | 788; 804; 849; 865; 873 | 315; 312; 306; 302; 301 |

No job failed. Both medians lie within the other commit's range, so no cost was measurable. Both commits became faster as the host withheld less
CPU: 17 and 12 s in the first pair of runs, and 0.3 s in the last.

This says nothing about paths that the wave does not use, such as merges, shared directories, stripes and mirrors. The files in [bugs](bugs) give
their costs, mostly by reasoning or from a loaded machine.

## One machine, after the changes for the full-size wave

The changes after 360a2caf must cost nothing on one machine. No loss was found that exceeds the noise, so nothing was reverted.

Each run used a 32-core virtual machine that ran nothing else, a new `vulcan cluster up --mounts 8` on a tmpfs of 90 GB, and
`vulcan bench WORKLOAD --user nobody`. All figures are rates per second. Release 0.6.0 is 5b6af1da.

### Full scale, alternating

| Workload and phase | 0.6.0 | c79c741e |
| --- | --- | --- |
| `wave` | 157.5, 232.7, 247.8 | 209.1, 221.5, 243.2 |
| `ops` `create` | 6,550; 7,993; 7,723 | 7,145; 6,976; 7,752 |
| `ops` `stat` | 66,050; 70,970; 68,570 | 63,020; 63,730; 67,310 |
| `ops` `open_read` | 21,690; 24,020; 24,970 | 22,310; 21,590; 24,050 |
| `ops` `write_1m` | 1,601; 1,534; 1,501 | 1,488; 1,423; 1,812 |
| `ops` `read_1m` | 4,023; 4,337; 4,325 | 4,122; 4,476; 4,641 |
| `single-caller` `tar_x` | 0.102, 0.113, 0.114 | 0.094, 0.082, 0.114 |
| `single-caller` `ls_l` | 0.81, 0.88, 0.85 | 0.79, 0.69, 0.78 |
| `single-caller` `cold_import` | 0.454, 0.487, 0.516 | 0.396, 0.384, 0.503 |
| `publish` | timed out; 1,220; 1,249 | 1,169; 1,290; 1,318 |
| `hotdir` `create` | timed out; 1,277; 1,183 | 1,274; 1,372; 1,325 |
| `hotfile` `all_readers` | timed out, 17.9, 19.0 | 18.9, 20.9, 20.1 |

`large-files` filled the tmpfs on both builds, so it has no result. It also made the first run of 0.6.0 time out.

A single caller and `stat` seemed to have lost 5 to 10%. The suspects were e6df59ab and 66e506cd, with which a waiting FUSE reader
[releases its processor](scheduler-overhead.md#twenty-lightly-loaded-mounts-on-four-cores).

### A single caller, four builds at the same time

Four clusters ran `single-caller --scale 0.3` simultaneously, so that each build met the same host. The last build is 9009b8f7 with readers
that always keep their processor. The ratios are the rate of 9009b8f7 over that of the other build: the geometric mean of six rounds, and the range.

| Phase | 9009b8f7 | Over 0.6.0 | Over 360a2caf | Over readers that keep their processor |
| --- | --- | --- | --- | --- |
| `tar_x` | 0.221, 0.143, 0.168, 0.197, 0.19, 0.168 | 0.97 (0.92 to 1.01) | 1.01 (0.98 to 1.02) | 1.00 (0.98 to 1.02) |
| `du` | 5.08, 5.92, 3.48, 4.46, 4.5, 3.54 | 0.97 (0.85 to 1.05) | 0.99 (0.83 to 1.11) | 0.96 (0.88 to 1.13) |
| `ls_l` | 1.56, 1.56, 0.936, 1.34, 1.09, 1.03 | 1.03 (0.91 to 1.20) | 1.07 (0.83 to 1.35) | 1.02 (0.83 to 1.24) |
| `cold_import` | 0.867, 1.09, 0.871, 0.94, 0.92, 0.664 | 0.97 (0.82 to 1.06) | 0.94 (0.86 to 1.02) | 0.98 (0.88 to 1.08) |
| `warm_import` | 1.33, 1.29, 0.816, 1.31, 1.23, 0.973 | 1.00 (0.96 to 1.07) | 1.06 (0.88 to 1.51) | 1.03 (0.91 to 1.37) |
| `link_install` | 0.298, 0.269, 0.206, 0.243, 0.226, 0.187 | 0.99 (0.93 to 1.02) | 0.99 (0.92 to 1.11) | 1.02 (0.99 to 1.05) |
| `warm_linked_import` | 1.5, 1.27, 1.19, 1.11, 1.14, 0.951 | 1.12 (0.90 to 1.61) | 1.08 (0.91 to 1.38) | 1.00 (0.92 to 1.10) |
| `git_status` | 1.55, 1.96, 2.27, 2.47, 1.53, 2.48 | 1.17 (0.55 to 2.31) | 1.22 (0.87 to 1.88) | 1.21 (1.02 to 1.43) |
| `rm_r` | 0.133, 0.282, 0.302, 0.349, 0.338, 0.425 | 1.00 (0.73 to 1.19) | 0.99 (0.79 to 1.19) | 1.05 (0.92 to 1.18) |

No job failed. No range lies wholly below 1, so the suspects cost nothing that this method resolves. The host withheld 68 to 188 CPU seconds
in each round of 36 to 50 s. That and the other three clusters could hide a cost that shows only on idle cores.

### Smaller scales, alternating

`single-caller --scale 0.2`, `ops --parts namespace --scale 0.4` and `large-files --scale 0.1` ran in this order on one cluster. No job failed.
The rates follow the CPU time that the host withheld, so these runs cannot resolve 10%.

| | 0.6.0 | 9009b8f7 |
| --- | --- | --- |
| CPU time withheld by the host, s | 416, 276, 15, 14 | 32, 81, 69, 8 |
| `single-caller` `tar_x` | 0.498, 0.332, 0.458, 0.404 | 0.334, 0.331, 0.412, 0.468 |
| `single-caller` `ls_l` | 4.40, 2.51, 3.72, 3.94 | 3.10, 4.59, 2.73, 3.38 |
| `single-caller` `cold_import` | 1.86, 1.31, 2.36, 1.81 | 1.62, 2.02, 1.78, 1.97 |
| `ops` `create` | 2,109; 2,981; 7,143; 5,822 | 4,642; 3,148; 5,533; 7,718 |
| `ops` `stat` | 7,926; 19,590; 54,530; 41,680 | 31,280; 17,810; 30,760; 54,680 |
| `ops` `open_read` | 4,339; 8,161; 22,520; 16,470 | 14,230; 15,970; 8,250; 18,090 |
| `large-files` `one_job_load` | 15.8, 30.5, 76.2, 76.2 | 61.4, 63.4, 74.8, 67.6 |
| `large-files` `shared_load` | 209, 177, 596, 627 | 544, 291, 453, 589 |
| `large-files` `streams` | 159, 165, 401, 467 | 404, 337, 455, 396 |
| `large-files` `regions` | 302, 299, 772, 607 | 362, 609, 461, 504 |
| `large-files` `huge_file` | 9,574; 5,922; 10,540; 11,660 | 11,110; 11,540; 6,784; 11,980 |
| `large-files` `read_4k` | 166, 185, 337, 294 | 272, 286, 213, 254 |
| `large-files` `first_read` | 55, 63, 141, 125 | 112, 102, 142, 87 |

### Many callers, two builds at the same time

Two clusters ran the same `ops` and `large-files` simultaneously, six times. No job failed. The runs compete for the cores and their phases are not
synchronized. In the first four rounds one build was far ahead in the first phases, probably because it started earlier: three times 0.6.0, once 9009b8f7.

| | 0.6.0 | 9009b8f7 |
| --- | --- | --- |
| `ops` `create` | 5,019; 6,717; 6,966; 4,570; 4,162; 4,355 | 3,474; 4,933; 4,892; 6,423; 4,108; 4,269 |
| `ops` `create_shared_directory` | 3,434; 4,170; 4,156; 2,957; 2,833; 2,934 | 2,487; 2,959; 2,998; 3,949; 2,705; 2,788 |
| `ops` `stat`, thousands | 35.9, 65.9, 56.4, 38.3, 32.7, 32.3 | 31.6, 38.6, 38.9, 63.2, 37.4, 32.3 |
| `ops` `open_read`, thousands | 10.6, 20.5, 21.5, 13.1, 14.5, 12.3 | 13.2, 10.8, 10.5, 19.6, 10.6, 11.7 |
| `large-files` `one_job_load` | 16.2, 45.7, 51.9, 29.2, 40.4, 41.2 | 16.1, 37.4, 23.0, 42.9, 34.2, 27.2 |
| `large-files` `shared_load` | 187, 369, 396, 220, 266, 247 | 201, 181, 287, 328, 466, 485 |
| `large-files` `streams` | 135, 215, 260, 385, 296, 229 | 145, 394, 401, 260, 181, 222 |
| `large-files` `regions` | 248, 262, 277, 354, 315, 477 | 271, 447, 408, 318, 710, 525 |

In the last two rounds, where the builds ran level, `stat` lost nothing and creates were 1 to 5% slower. A loss of about 5% in `ops`, or 10% in
`large-files`, is neither shown nor excluded. That needs more alternating runs on a host that withholds no CPU time.

## After the fixes of writers, listings and failure domains

The same method as in the first section, with five alternating runs. No job failed, and each median lies within the other commit's range.

| Commit | Thousand jobs per hour | CPU seconds of the machine |
| --- | --- | --- |
| 5b6af1da | 778; 803; 827; 839; 850 | 319; 311; 306; 306; 307 |
| 364c8767 | 803; 791; 837; 830; 842 | 316; 313; 308; 313; 312 |

## After the last fixes

The same method, with five alternating runs. No job failed. The median is 4% lower, and within the range of 0.6.0. The rates follow the CPU time that the host withheld, which was
higher for a22e7add in three of five pairs. So a cost of a few percent is neither shown nor excluded.

| Commit | Thousand jobs per hour | CPU seconds of the machine | Seconds withheld |
| --- | --- | --- | --- |
| 5b6af1da | 805; 733; 764; 821; 832 | 317; 336; 326; 313; 309 | 2.0; 14.9; 8.8; 2.2; 1.6 |
| a22e7add | 678; 707; 774; 807; 795 | 352; 342; 324; 316; 316 | 30.3; 13.1; 5.3; 3.5; 4.0 |
