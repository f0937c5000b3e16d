# The published figures of release 0.3.0

The manual has only the current figures. These are the ones that they replaced.

## Performance

Figures on one machine. scale.md has those on many, and benchmarks.md defines the workloads.

**Set-up.** An otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, one virtual disk with ext4, Linux 6.18, loopback
TCP. Servers, mounts and the benchmark share it. Each system has 6 storage nodes with three copies, and 8 FUSE mounts.
Vulcan has 3 metadata nodes and default settings, with TLS and fsync. Figures are medians of three runs, with the range in brackets.
No job failed and no answer was wrong. There were two series, both shortly before release 0.3.0: **A** ran commit 6082b9f and the peers in turn,
with one benchmark binary, and **B** ran commit e6fa8b7 without the peers. journal/baseline.md has every run.

Treat differences within a range as noise. **The host had other tenants**, and the virtual disk
often halves its rate near the end of a wave of Vulcan's.

```sh
mounts=$(vulcan cluster up --dir /var/tmp/vulcan --mounts 8 | tail -n 1)
vulcan bench wave --mounts "$mounts" --keep
vulcan bench ops --mounts "$mounts" --scale 0.25
```

### The wave

| System, series A | Thousand jobs per hour | p99 job time, s | Weaker than Vulcan's guarantees |
| --- | --: | --: | --- |
| **Vulcan** | **487** (422-507) | **2.6** (1.5-2.8) | |
| CephFS 16.2, `ceph-fuse`, one MDS, no authentication | 138 (127-143) | 9.5 (8.4-10.1) | `close` and `rename` are not durable; concurrent writers mix; CRC32C, not a content hash |
| MooseFS 3.0, changelog and chunks synced, cache timeouts 0 | 112 (83-114) | 6.8 (5.4-10.0) | One master with one copy of the metadata; writes succeed with fewer than three copies; CRC32 |
| MooseFS, changelog not synced (its default) | 330 (237-342) | 2.8 (2.6-3.7) | The same, and a power cut loses acknowledged metadata |

With faults from early in the wave to its end (series B, `vulcan-faulttest run SCENARIO --mounts 8`, see fault-harness.md):

| Scenario | Thousand jobs per hour | p99, s | Longest call, s |
| --- | --: | --: | --: |
| `wave-healthy` | 454 (394-489) | 2.6 (2.0-3.3) | 0.5 (0.4-0.7) |
| `wave-kill`: two storage nodes and a metadata node | 503 (498-509) | 1.9 (1.9-2.3) | 0.9 (0.9-1.1) |
| `wave-slow`: one storage node paused for 100 ms of every 110 | 486 (434-518) | 2.4 (1.9-2.5) | 0.6 (0.5-1.2) |
| `wave-repair`: one disk replaced, and repeated garbage collection | 515 (390-569) | 1.5 (1.4-1.8) | 0.3 (0.2-0.3) |

The scenarios ran in random order, and the noise exceeds the cost of these faults. On one machine the surviving nodes also inherit the
dead ones' cores and disk, so separate machines would lose more.

### Single operations

64 callers for the namespace phases; one stream per mount, or one in all, for the rest. The last column is Vulcan over
the better of CephFS and synced MooseFS. At this scale the fastest phases last under 0.1 s and the one stream is 256 MiB.
All figures are from series A.

| Phase | Unit | Vulcan | CephFS | MooseFS, synced | MooseFS, not synced | Ratio |
| --- | --- | --: | --: | --: | --: | --: |
| `create` | calls/s | 4,766 (4,420-5,187) | 1,984 (1,263-2,134) | 600 (559-606) | 3,122 (2,920-3,162) | 2.40 |
| `create_shared_directory` | calls/s | 2,287 (2,264-2,712) | 569 (532-663) | 603 (562-609) | 3,102 (2,620-3,325) | 3.79 |
| `stat` | calls/s | 25,481 (21,277-26,660) | 2,239 (1,667-2,388) | 15,397 (14,736-15,817) | 14,443 (12,282-15,187) | 1.65 |
| `stat_absent` | calls/s | 29,855 (27,284-33,192) | 19,070 (8,227-21,108) | 16,438 (15,646-17,152) | 15,533 (13,432-16,653) | 1.57 |
| `open` | calls/s | 25,089 (19,350-25,425) | 12,896 (7,457-14,584) | 3,360 (3,151-3,404) | 13,528 (9,060-13,805) | 1.95 |
| `open_read` | calls/s | 16,882 (16,571-17,758) | 8,521 (4,568-9,057) | 2,897 (2,852-3,090) | 9,180 (8,442-9,694) | 1.98 |
| `readdir` | directories/s | 5,969 (5,598-8,116) | 2,594 (1,618-2,793) | 6,408 (3,826-6,561) | 4,982 (4,465-5,944) | 0.93 |
| `ls_l` | directories/s | 973 (764-975) | 798 (483-874) | 468 (467-520) | 441 (411-448) | 1.22 |
| `rename` | calls/s | 8,677 (7,702-9,984) | 1,431 (1,008-1,516) | 2,980 (2,708-3,043) | 6,710 (6,569-6,723) | 2.91 |
| `rename_across_directories` | calls/s | 1,744 (1,719-1,917) | 890 (804-893) | 2,407 (2,203-2,411) | 4,930 (4,704-5,064) | 0.72 |
| `mkdir` | calls/s | 10,571 (10,003-11,154) | 1,853 (1,442-1,987) | 3,092 (2,848-3,163) | 13,042 (10,758-13,217) | 3.42 |
| `rmdir` | calls/s | 9,300 (7,624-9,732) | 1,708 (1,186-1,736) | 3,379 (2,952-3,455) | 12,141 (11,322-13,550) | 2.75 |
| `unlink` | calls/s | 8,268 (6,344-8,385) | 1,206 (810-1,363) | 3,367 (3,290-3,528) | 12,400 (11,372-12,750) | 2.46 |
| `rm_rf` | directories/s | 353 (345-397) | 28 (19-29) | 97 (90-97) | 352 (348-362) | 3.62 |
| `write_1m_one_stream` | MB/s | 693 (645-793) | 348 (139-390) | 406 (227-444) | 446 (420-464) | 1.71 |
| `read_1m_one_stream` | MB/s | 957 (919-1,095) | 525 (176-587) | 773 (291-820) | 727 (155-767) | 1.24 |
| `write_1m` | MB/s | 685 (664-734) | 593 (564-650) | 497 (455-593) | 618 (617-820) | 1.16 |
| `read_1m` | MB/s | 3,493 (3,490-3,584) | 1,199 (642-1,432) | 1,430 (940-1,676) | 1,670 (430-2,049) | 2.44 |
| `random_read_64k` | MB/s | 627 (544-637) | 459 (234-489) | 523 (450-619) | 316 (146-386) | 1.20 |
| `random_mmap_64k` | MB/s | 412 (375-474) | 348 (239-379) | 507 (278-511) | 346 (59-473) | 0.81 |
| `random_write_1m` | MB/s | 614 (537-631) | 317 (275-332) | 327 (320-338) | 424 (226-431) | 1.88 |
| `write_4k` | MB/s | 248 (234-267) | 81 (71-83) | 257 (212-273) | 252 (243-272) | 0.96 |
| `read_4k` | MB/s | 1,642 (1,444-1,781) | 703 (670-779) | 1,645 (1,537-1,750) | 2,054 (1,875-2,254) | 1.00 |
| `random_read_4k` | MB/s | 76 (70-82) | 39 (34-40) | 44 (43-48) | 50 (34-55) | 1.74 |
| `random_write_4k` | MB/s | 169 (164-172) | 55 (48-59) | 64 (61-66) | 74 (64-80) | 2.64 |

### Hot spots

Series B, on 64 mounts: `vulcan bench hotdir`, and `vulcan bench hotfile --config /var/tmp/vulcan/admin.toml`.

| 3,000 jobs into one directory | Seconds to the last job | Rate over the control's |
| --- | --: | --: |
| By create | 1.62 (1.57-1.65) | 0.68 (0.68-0.70) |
| By rename | 2.28 (2.18-2.33) | 1.08 (0.93-1.09) |
| By directory rename | 1.30 (1.28-1.64) | 1.01 (0.95-1.07) |

All 64 mounts read one cold 256 MiB reference in 3.4 s (3.4-7.3), 12 times one reader's time. The storage nodes sent 5% of the
bytes read; the mounts served each other the rest.

### Targets

Ratios are against the better of CephFS and synced MooseFS, unless stated. scale.md has this wave on separate machines
with a round trip of about 3 ms; the peers did not run there.

| Measure | Target | Result | Status, and the bottleneck of a miss |
| --- | --- | --- | --- |
| Wave rate | 2x | 3.5x | Met |
| Wave rate over unsynced MooseFS | Toward 2x | 1.5x | Missed: CPU for the wake-ups of about 600 FUSE requests per job, and one shared disk |
| Wave p99 | At most half | 0.39 | Met |
| Wave with two storage nodes and a metadata leader killed | 70% of the rate; p99 at most 2x | 111%; 0.72x | Met |
| Wave with one slow storage node | Rate and p99 within 20% | 107%; 0.92x | Met |
| Wave during garbage collection and repair | The same | 113%; 0.57x | Met |
| Durable create; rename; unlink; `rm -rf` | 2x | 2.4x; 2.9x; 2.5x; 3.6x | Met |
| stat; open and read | 2x | 1.65x; 1.98x | Missed: CPU for the four messages of a linearizable read |
| `ls -l`; rename across directories | 2x | 1.2x; 0.7x | Missed: a round trip per entry; lookups and commit under the kernel's per-mount rename lock |
| One cold stream of 1 GiB, read (`ops --parts large-io`) | 1.5 GB/s | 1.11 GB/s (1.03-1.20) | Missed: the reader's thread fills the page cache in 4 KiB pages |
| The same stream, write | 80% of the disk's rate for three copies | 664 MB/s (576-781), 90% (87-102%) of three parallel `dd oflag=direct conv=fsync` | Met |
| Cold random 64 KiB reads, `pread`; `mmap` | 2x | 1.2x; 0.8x | Missed: about 1 ms of wake-ups, TLS and verification, with no dominant step |
| Their bytes fetched per byte read, unaligned (before 0.2.0, see journal/block-cache.md) | At most 2 | 1.9; 2.8 to 4.0 | Met; missed: the kernel reads 128 KiB around each fault |
| `hotdir`, all three forms | 3 s; 80% of the control | At most 2.3 s; 68% by create, over 100% by both renames | Met, except the ratio by create: the kernel allows one create per directory and mount at a time |
| `hotfile`, fetches of a block per mount (release 0.2.0) | At most 1.1 | 1.01 on average, not counting abandoned transfers | Met |
| `hotfile`, busiest storage node over the mean | At most 2x, each second | 2.85 (1.47-4.32); 1.27 over the whole run | Missed, also on 180 nodes, which outnumber the blocks of one second. The cause on 6 nodes was not examined |
| Metadata through the Go API, 90% reads (`vulcan bench metadata --parts mixed,hot-create`) | 200,000/s | 185,000 (183,000-197,000) at a p99 of about 20 ms | Missed: the client and three replicas share 32 cores |
| Creates in one directory, the same command | 50,000/s | 59,000 (56,000-62,000) | Met |

## Scale

Vulcan has run with 600 storage nodes, 2,540 mounts and 30 metadata nodes on 434 virtual machines, with no failed job and no
wrong answer. There it completes 2.0 million wave jobs an hour and keeps up with 120,000 metadata operations a second. **It misses
its targets for linear scaling and for metadata latency at that size.** Those figures are from commit f68ebd8, before 0.2.0. The full
size has not been run since; later code was measured with a tenth of the mounts.
performance.md has the single-machine figures.

### Method

`vulcan cluster plan` put 4 storage nodes or 10 mounts on each 2-core machine, and each metadata
node on its own. Groups have 3 replicas, and mounts a 128 MiB cache and a 64 MiB write buffer; all else is default. Each figure is
from one run. The network runs in user space, with an idle round trip of 2 to 3 ms, and the machines' speeds differ
by up to a factor of 2. journal/scale.md has the other runs, in which the full-size wave was up to 15% slower.

```sh
vulcan bench wave --scale 0.03125 --jobs N --jobs-per-mount 2 --worker-count MACHINES --worker-index I ...
vulcan bench peak --parts metadata --scale 2 --storage-nodes NODES ...
vulcan bench hotfile --scale 0.125 ...
```

N is 16 jobs per mount. The factor 1/32 shrinks the references and sequencer files; job inputs keep their size.

### Results

Wave rate by cluster size

| | 1/20 | 1/5 | Full | Target at full size |
| --- | --: | --: | --: | --- |
| Metadata nodes x cores | 3 x 4 | 6 x 8 | 30 x 8 | |
| Storage nodes | 30 | 120 | 600 | |
| Mounts | 130 | 510 | 2,540 | |
| Wave, jobs per hour | 192,000 | 717,000 | 1,988,000 | |
| Share of linear scaling per mount | 100% | 95% | 53% | 80%: missed |
| Wave, p99 job time | 7.7 s | 8.5 s | 19 s | |
| Metadata operations per second, achieved | 5,994 | 23,933 | 117,930 | 120,000 offered: no backlog |
| Their p50; p99 | 9; 24 ms | 10; 35 ms | 27; 442 ms | p99 of 50 ms: missed |
| `hotdir`, 3,000 jobs by create | 2.5 s | 1.0 s | 1.8 s | 3 s: met |
| By rename | 3.9 s | 1.7 s | 3.2 s | 3 s: missed |
| By directory rename | 2.4 s | 1.2 s | 1.2 s | 3 s: met |
| `hotfile`, 32 MiB, last reader | 4.7 s | 4.8 s | 7.1 s | 3 times one machine's mounts, which took 1.9 to 3.1 s: borderline |
| Its busiest storage node over the mean | 10 | 13 | 59 | 2: missed |

A second wave on the 1/20 cluster gave 245,000 jobs an hour; against that, full size is at 42% of linear.

At full size only:

| Run | Result |
| --- | --- |
| `peak --scale 0.0625` for 40 s: 1/16 of the planned rates. Two storage machines (8 nodes) and a metadata machine lost power halfway | No failed call. 97% to 99% of the offered load, with 4.3 GB/s read and 474 MB/s written. The p99 was 238 ms for metadata and 2.0 and 2.5 s for reading and writing 8 MiB. The longest call took 2.3 s |
| Repair after that | Three copies again about 70 s after the failure, of which 60 s are `meta.storage_out_timeout`. `vulcan fsck --quick` found no problem |
| `churn` for 20 s, with 19,800 uploads in flight | No missing block. It wrote 1.1 GB/s, and the collection after it reclaimed 94% of the garbage within 25 s. The p99 was 2.4 s |

### What limits it

| Figure | Limit |
| --- | --- |
| Wave at 1/20 and 1/5 | The test machines: client CPUs were saturated |
| Wave at full size | The replicas of the software tree's shard served 14,000 to 18,000 calls a second at about 57 ms, where most nodes took under 15 ms. A third of all calls renew leases. A client machine spends about twice the CPU per job that it does at 1/20, and the last quarter of the run waits for the slowest ones. The test network's share of these was not separated |
| Metadata p99 | The shards of the top directories and of the most popular files, whose nodes answered in 30 to 70 ms, and a start without leases |
| `hotfile` balance | The file has 8 blocks, and the storage nodes sent under 1% of the bytes read. The mounts served each other the rest |

### All nodes with a tenth of the mounts

Commit 12b0511 ran on 67 machines, each run on a new cluster, with no failed job and no wrong answer. **The large layout misses the
target of 80% of linear scaling too.** journal/scale.md has the same runs of 0.2.0.

| Layout | Metadata nodes | Storage nodes | Mounts |
| --- | --- | --- | --- |
| Small, the 1/20 above | 3 on 3 x 4 cores | 30 on 8 x 2 cores | 130 on 13 x 2 cores |
| Large | 30 on 5 x 8 cores | 600 on 12 x 4 cores | 260 on 26 x 2 cores |

| 16 jobs per mount: three runs, or their median | Small | Large |
| --- | --: | --: |
| Thousand jobs per hour | 289, 305, 314 | 287, 368, 302 |
| Share of linear scaling per mount | 100% | 49% |
| p99 job time | 4.9 s | 7.0 s |
| CPU per job of the client machines | 206 ms | 301 ms |
| Of that, the mounts | 109 ms | 168 ms |
| New connections per job | 0.4 | 23.5 |
| Lease renewals per job, with the set-up's | 30 | 40 |

| 48 jobs per mount: one run | Small | Large |
| --- | --: | --: |
| Thousand jobs per hour | 299 | 340 |
| Jobs per second in the best 15 s, from the count of mutations | 110 | 151 |
| Their share of linear scaling | 100% | 69% |
| CPU per job of the mounts in those 15 s | 98 ms | 123 ms |

Three things limit the large layout:

- **The cold start.** A mount makes one TLS handshake with each storage node, most of them during its first 20 jobs. It keeps the
  connection until that has been idle for 30 minutes.
- **The test network.** It takes 60 to 80% of one thread on each metadata machine, where the median TCP round trip is 13 to 22 ms. Metadata
  calls add up to 3 to 5 s per job, and client machines are idle for a fifth to a third of the time.
- **The slowest client machine.** Every mount runs the same number of jobs. The last machine takes 1.3 to 1.5 times as long as the median one.

With 3 metadata nodes, 6 storage nodes and 8 mounts, each on its own machine of 4 or 8 cores, the default `vulcan bench wave` ran at 387,000 jobs
an hour. That is one run, at an idle round trip of about 3 ms.
