# Where the wave's time goes at full size

With 600 storage nodes and 2,540 mounts, release 0.6.0 has **56 to 61% of the mid-run rate of ten small clusters on the same machines.** Half of the client machines finish
after 67 to 76 s and the last after 98 to 134 s, against a limit of about 15 s. The longest calls take 18 to 25 s. No job failed and no answer was wrong, in seven runs of about 61,000 jobs.
[slow-machines-at-full-size.md](slow-machines-at-full-size.md) has the tables after the changes that these leads caused.

## Questions for separate machines

At full size, release 0.6.0 had reached a fifth of linear scaling ([capacity.md](capacity.md)). That baseline ran on other machines,
whose hosts may have withheld less CPU time. On 48 machines, 240 mounts had 84% of the rate of small clusters on the same machines.

1. How much of the loss at full size remains against independent small clusters on the same machines?
2. What grows between 250 and 2,540 mounts: calls per job, CPU time per call, handshakes, or the wait for the slowest server?
3. How far is the wave from the hardware's limit, and why are the last machines last?

One machine cannot answer these: 2,540 mounts need hundreds of gigabytes of memory, and would share the servers' cores.

## Method

The binary is release 0.6.0 (5b6af1da). All runs used the same 217 virtual machines of 4 AMD EPYC cores and 16 GiB within 25 minutes: 30 with one metadata node each,
60 with 10 storage nodes each, and 127 with 20 mounts each. Their network runs in user space on their own cores, and its idle round trip is 2 ms.
`vulcan cluster plan` made one cluster of them, or divided each role's machines among 3 or 10 independent clusters that ran at once.
TLS and fsync are on, and a mount has a 128 MiB cache and a 64 MiB write buffer. Each mount runs 24 jobs, one at a time:

```sh
vulcan bench wave --mounts ... --scale 0.03125 --jobs $((24 * MOUNT_COUNT)) --jobs-per-mount 1 --user nobody \
  --worker-count ... --worker-index ... --manager-addresses ...
```

Groups have 3 replicas, except in run 7. That needs `replica_count = 3`: the default is 5 from five metadata nodes on, and would burden only the larger clusters.

Every machine sampled `/proc` and its nodes' metrics every 1 or 2 s, which took about 1% of its CPU time, and sent 8 ICMP echoes a second to random servers.
Kernels answer those, so they show a machine's network queue without Vulcan's. CPU profiles cover 12 s from about 10 s into the wave,
on all metadata nodes, 10 storage nodes and about 20 mounts.

## Every run

| Run, in order | Clusters x mounts | Thousand jobs per hour | Mid-run | Of the mean of runs 3 and 5 | Job: median; p99, s | Longest call, s | Steal time of the worst metadata; storage; client machine |
| --- | --- | --: | --: | --: | --- | --- | --- |
| 1 | 1 x 2,540 | 1,638 | 3,333 | 56% | 2.3; 12.0 | 24, `close` | 64; 51; 59% |
| 2, a second wave on the cluster of run 1 | 1 x 2,540 | 1,720 | 3,544 | 59% | 2.3; 8.5 | 25, `close` | 27; 61; 62% |
| 3 | 10 x 240 or 260 | 4,229 | 5,733 | | 1.4; 4.2 | 8.5, `close` | 29; 33; 40% |
| 4 | 1 x 2,540 | 2,236 | 3,642 | 61% | 2.2; 7.3 | 18, `close` | 16; 51; 52% |
| 5 | 10 x 240 or 260 | 4,923 | 6,268 | | 1.3; 3.6 | 5.0, `close` | 34; 32; 32% |
| 6 | 3 x 840 or 860 | 3,598 | 4,837 | 81% | 1.7; 5.2 | 16, `close` | 41; 27; 29% |
| 7, with 5 replicas | 1 x 2,540 | 2,439 | 3,325 | 55% | 2.1; 12.5 | 20, `stat` | 18; 28; 49% |

For several clusters, rates are sums and percentiles are those of the median cluster. Below, **full** means runs 1, 2 and 4, **third** run 6, and **small** runs 3 and 5.

Mean steal time was 4 to 10% for each role in every run, but the worst machines were worse in the full runs, and which ones were slow changed within minutes.
The small clusters' waves began up to 27 s apart, so they overlapped only partly, and each has its own last machine. Both favour the baseline.

A rehearsal with 160 mounts on 20 other machines ran at 462 (mid-run 604) and 443 (583) as one cluster of 5 replicas, and at 481 (612) as two of 3 replicas, also without a failure.

## The limit

| Bound | How it is counted | Job | Wave |
| --- | --- | --: | --: |
| Latency | 27 mutations of two round trips and a sync (4.5 ms), 9 puts of 2.5 ms, 13 gets and 10 of the 22 reads at 2 ms, and an estimated 0.08 s of CPU time and transfers; 24 jobs in succession | 0.27 s | 6.5 s |
| **CPU** | Per job, 165 ms that run 5 spent outside Vulcan (network, kernel threads and benchmark), and Vulcan's 49 ms at the unit costs of [roofline.md](roofline.md); 60,960 jobs on 868 cores | **0.63 s** | **15 s** |
| CPU at the small clusters' present cost | The busiest role in run 5: 229 ms per job on 508 client cores | 1.1 s | 27 s |
| CPU at the full size's present cost | The busiest role in run 4: 178 ms per job on 240 storage cores | 1.9 s | 45 s |
| Measured at full size | The median job; the median and the last client machine | 2.2 to 2.3 s | 67 to 76 s; 98 to 134 s |

The median job takes 3.6 times the limit, the median machine 4.5 to 5.1 times and the last 6.5 to 8.9 times. The CPU bound is an estimate, and would fall with fewer packets.
It is above twice the latency bound, so **these machines cannot show a job at twice its latency bound** under this load.

## Phases

Seconds until half of the machines, 90% and the last had finished. The wave's three rows count from its start.

| Phase | Run 1 | Run 2 | Run 4 | Run 7 | Third | Run 3 | Run 5 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cluster up` | 13; 13; 13 | | 10; 10; 10 | 9; 9; 10 | 3; 3; 4 | 1; 1; 3 | 2; 2; 3 |
| Untimed set-up | 39; 42; 56 | 29; 34; 45 | 27; 36; 41 | 23; 28; 37 | 22; 28; 33 | 26; 36; 50 | 22; 29; 48 |
| The wave: 20 jobs have opened their inputs | 7; 9; 14 | 4; 5; 8 | 4; 4; 10 | 3; 3; 5 | 3; 3; 8 | 2; 3; 4 | 2; 2; 3 |
| Half of the jobs have | 37; 42; 86 | 32; 37; 89 | 33; 36; 71 | 33; 36; 50 | 24; 27; 41 | 20; 24; 41 | 18; 24; 32 |
| **All jobs have ended** | **76; 80; 134** | **72; 75; 128** | **67; 71; 98** | 78; 81; 90 | 52; 55; 63 | 41; 52; 84 | 38; 49; 63 |
| Untimed verification, to its barrier | 26 | 20 | 23 | 19 | 5 to 7 | 4 to 8 | 3 to 6 |

**The last were last because their hosts withheld their CPU time.** In the full runs the last client machine lost 57, 57 and 47% of it, against 3% for the median one, and was idle for under 10%.
In run 7 it lost 49%. Every machine has 480 jobs, assigned in advance. Over all client machines, duration correlates with steal time at 0.74 to 0.79.
This tail of 28 to 54 s is not the file system's. The 71 to 80 s before it are.

## Single requests

| System call, ms | Per job | Full: median | p99 | Small: median | p99 |
| --- | --: | --: | --: | --: | --: |
| `stat` | 41 to 51 | 1.2 to 1.6 | 69 to 116 | 1.8 | 36 to 41 |
| `open` | 18 | 2.4 to 3.2 | 170 to 202 | 4.1 to 4.3 | 62 to 72 |
| `read` | 35 | 0.3 to 0.6 | 183 to 202 | 0.3 | 70 to 80 |
| `write` | 19 | 0.2 to 0.3 | 15 to 22 | 0.4 | 27 |
| `close` | 24 | 0.3 | 590 to 766 | 0.5 | 120 to 160 |
| `fsync` | 2 | 43 to 49 | 930 to 971 | 32 to 39 | 186 to 268 |
| `fdatasync` | 1 | 60 to 69 | 1,352 to 1,450 | 41 to 50 | 409 to 618 |
| Create | 6 | 17 to 18 | 191 to 251 | 18 | 77 to 88 |
| `unlink` | 6 | 15 to 16 | 115 to 181 | 18 | 72 to 77 |
| `mkdir` | 1.2 | 31 to 33 | 786 to 938 | 29 to 31 | 133 to 175 |
| `rename` | 1.8 | 26 to 28 | 487 to 1,286 | 25 | 109 to 120 |
| A listing of the run directory | | 266 to 322 | 3,047 to 6,947 | 185 to 230 | 521 to 614 |

**Only the medians of syncs and listings grow much with the size, but the slowest 1% of all but `write` take 1.5 to 13 times as long.** The remaining tables end when 90% of a cluster's client machines had finished.
Vulcan's histograms have wide buckets, so the next one gives the bucket of the median and the share of slow calls.

| A mount's calls | Per job: full; small | Median at full size, ms | Mean, ms: full; third; small | Threshold | Calls above it: full; third; small |
| --- | --- | --- | --- | --: | --- |
| Put | 9.2; 9.1 | 26 to 102 | 100 to 105; 56; 40 to 45 | 410 ms | 6.4 to 6.7%; 2.6%; 1.3 to 1.4% |
| Get | 13; 13 | 2 to 26 | 31 to 34; 21; 18 to 20 | 410 ms | 1.5 to 1.7%; 0.7%; 0.4 to 0.5% |
| Mutation | 27; 27 | 8 to 24 | 20 to 24; 21; 17 to 18 | 73 ms | 2.6 to 3.7%; 2.6%; 0.8 to 0.9% |
| Metadata read | 25 to 27; 22 | 3 to 8 | 20 to 30; 15; 9 to 10 | 219 ms | 1.4 to 2.1%; 0.3%; 0.02% |

## What the machines did

| Full runs, share of all cores | Busy | Vulcan | Sending: network and kernel threads | Benchmark | I/O wait | Idle | Stolen | The median machine's disk is busy | It sends; receives, MiB/s |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| Metadata | 53 to 57% | 27 to 28% | 30 to 32% | | 2% | 35% | 6 to 9% | 23 to 24% | 3 to 4; 3 to 4 |
| Storage | 58 to 63% | 32 to 35% | 29 to 30% | | 2% | 25 to 33% | 7 to 10% | 23 to 33% | 30 to 37; 66 to 75 |
| Client | 49 to 55% | 32 to 36% | 16% | 6 to 7% | 15 to 17% | 25 to 29% | 5 to 7% | 0% | 28 to 31; 10 to 11 |

The shares by process come from other counters, and add up to as much as 8 points more than the busy share. A client's I/O wait is for FUSE, since its disk is idle.
Servers are equally busy in the small clusters (55 to 60%), but complete 1.7 times as many jobs with it.

| CPU time per job, ms: Vulcan + network and kernel threads | Full | Third | Small | Run 7 |
| --- | --- | --- | --- | --- |
| Metadata machines | 38 to 42 + 44 to 47 | 30 + 31 | 25 to 27 + 25 to 26 | 48 + 49 |
| Storage machines | 97 to 105 + 81 to 91 | 65 + 65 | 52 to 56 + 54 to 56 | 74 + 75 |
| Client machines, without the benchmark | 205 to 217 + 94 to 106 | 167 + 70 | 143 to 150 + 59 to 64 | 200 + 94 |

| What a job waits for over the whole wave, s | Full | Third | Small | Share of the growth | Run 7 |
| --- | --: | --: | --: | --: | --: |
| Saves: `close`, `fsync` and `fdatasync` | 1.10 to 1.14 | 0.70 | 0.51 to 0.56 | 47% | 0.65 |
| `stat` and `open` | 0.62 to 0.80 | 0.49 | 0.37 to 0.39 | 25% | 1.01 |
| Changes of names | 0.55 to 0.61 | 0.47 | 0.39 to 0.41 | 14% | 0.88 |
| Reads and page faults | 0.41 to 0.43 | 0.27 | 0.23 to 0.26 | 14% | 0.20 |

These sums include the manager's polling and the sequencers' saves, which run beside the jobs.

## Leads, in order

Saves and reads are 61% of the growth, and leads 1 and 2 concern them. No lead was tested by a change.

1. **A slow storage machine collapses: it receives a full share of bytes, and stores almost none of them.** At any time in mid-run, up to seven of the 60 answered echoes after more than 100 ms,
   and the worst after 6 to 11 s. The p99 of all echoes to storage machines was 1.8 to 3.6 s, against 0.2 to 0.3 s in the small clusters.

   | Per second in mid-run | Steal time | Idle | MiB received | MiB of completed puts | Packets received | TCP retransmission timeouts |
   | --- | --: | --: | --: | --: | --: | --: |
   | The median machine of each full run | 5 to 9% | 17 to 27% | 82 to 87 | 71 to 76 | 7,100 to 9,300 | 8 to 13 |
   | The three slowest of run 4 | 49 to 53% | 5 to 7% | 60 to 67 | 1 to 7 | 10,100 to 12,500 | 770 to 1,310 |
   | One in run 2 | 29% | 4% | 92 | 3 | 19,400 | 2,140 |
   | Another in run 2 | 17% | 1% | 103 | 19 | 15,100 | 310 |
   | The two slowest of run 5, in small clusters | 31 to 36% | 6 to 10% | 95 to 125 | 30 to 40 | 12,400 to 12,800 | 20 to 87 |

   A loss of 17% of the CPU time was enough. Hedged puts rise from 0.75 to 1.8 to 2.1 per job, and hedged gets from 0.45 to 1.1 or 1.2.
   The guess is that mounts keep starting puts that they then abandon, because each of 2,540 mounts meets each node about once in 35 s, and learns too little by itself.
   How the wasted bytes divide between abandoned puts and retransmissions was not measured. Run 7 had no storage machine above 28% steal time: at nearly the same rate, its puts took 38 ms.
2. **The control leader reacts late, and the overload then moves.** In run 4 three machines answered echoes after 300 ms from the first seconds, and their nodes were declared impaired after 29 to 42 s.
   Within the next 15 s five other machines became slow, and the rate fell from 1,160 to between 780 and 980 jobs a second. In runs 1 and 2 the slowest machine was first declared after 35 or 36 s.
   In run 2, 14 impaired nodes were marked out after 45 to 52 s: the rate halved for 5 s, puts took 338 ms, and repair was still running after the wave.
   Even in the small clusters, repair fetches 160 KiB per job, against 150 to 560 KiB at full size and 4,100 KiB of puts.
3. **One metadata node at a time delays everybody, above all in the first 10 s.** Those ran at 470 to 660 jobs a second instead of about 1,000, with reads of 35 to 106 ms on average.
   - In run 1 a node with 62% steal time answered reads in 356 ms, and kept its leaderships for 19 s. On 90 client machines, the longest call was a `stat` in the software tree.
   - In run 4 a node with only 10% steal time served 3,900 reads a second in 207 ms, while the median node served 600. It split a directory after 5 s.
   - In run 7 a node with 13 to 24% steal time had up to 1,400 queued calls, answered in 70 to 335 ms for 35 s, and was never declared impaired. The longest calls, of 14 to 20 s, are probably its queue.
   - Followers served under 2% of the reads in every run.
4. **A job costs the metadata machines 1.7 times the CPU time.** The profiles have the same shape at both sizes, without a new hot function. The counts per job grow:

   | Per job | Full | Third | Small |
   | --- | --: | --: | --: |
   | Packets that metadata machines send | 283 to 303 | 197 | 159 to 164 |
   | Synced appends to Raft logs | 28 to 30 | 20 | 19 |
   | `prepare` and `resolve`, for mutations across shards | 6.5 to 6.7 | 3.7 | 2.5 |
   | Lease renewals: direct, batched and relayed | 6.7 to 7.4 | 2.8 | 2.7 to 3.1 |
   | `report_accesses` | 1.8 to 2.0 | 1.0 | 0.5 |
   | `lookup` | 15 to 18 | 18 | 13 |

   With the default of 5 replicas, a mutation took 22 ms on its leader instead of 13 to 16 ms, and a job 412 packets. That run's faster saves gained nothing, because its jobs waited for metadata instead.
5. **Connections cost CPU time, but are not the first limit.** Mounts opened 10 and 14 per job in runs 1 and 4, against 0.35 in the small clusters, and a storage machine ended with 43,000 to 53,000 instead of 9,000.
   TLS handshakes were 31% of the storage nodes' samples and 14% of the mounts' in run 4, and under 1% in run 5. But run 2 opened only 2.4 per job, with 5% and 2% of the samples, and was no faster.
   There, `rpc.(*Pool).watchBusyLink`, which visits every connection of a mount every 4 ms during large transfers, was 6% of the mounts' samples.
6. **The serial path is long at every size.** In the small clusters too, 27 mutations take 17 to 18 ms each, 11 of them on the leader, against a bound of 4.5 ms.
   A mount costs 143 to 150 ms per job, over half of it in the kernel, and answers about 500 LOOKUPs. Removing all growth would leave the median job at 2.1 to 2.3 times the limit.

## Not measured

Release 0.5.0 did not run, so a regression at this size is not excluded. Nor were there failures, more jobs per mount, or a third run of the baseline. The third and 5 replicas ran once each.
Exchanging the slowest storage machines for fast ones would have separated lead 1 from the size, but only three of the eight slowest in run 4 had been slow in runs 1 and 2.
