# Scaling to 2,540 mounts

The method and the current figures are in [docs/reference/scale.md](../docs/reference/scale.md). These are the bottlenecks in the order in which they appeared.

## Release 0.1.0

Its waves had 12 jobs per mount, and 8 at full size. They ran at 139,000, 488,000 and 845,000 jobs an hour.

| Run | Commit |
| --- | --- |
| 1/20 | Shortly after the baseline, 2bc4275 |
| 1/5 | ef5fffb; `hotfile` from the later runs in [hot-blocks.md](hot-blocks.md) |
| Full: `hotfile`, `hotdir` | ca1191b |
| Full: `peak`, `churn`, the waves of item 6 | 499803a |
| Full: the final wave | bba08da |

1. **Client CPU, at 1/20.** Two waves gave 140,425 and 138,752 jobs/h. Client machines had no CPU to spare, and a fifth of it went to the
   network tunnel. The 1/5 run was limited in the same way, so its 90% says
   that the servers kept up, not how much more they could do.
2. **Hedging collapse, at 1/5.** On saturated links every node looked slow. Storage nodes served 1.9 bytes per byte read and accepted 1.8
   per live byte, and `hotfile` took 14 s. Fixed by probes and a budget ([hedging.md](hedging.md), [hot-blocks.md](hot-blocks.md)).
3. **Flapping failure detection, at 1/5.** Heartbeats were late by up to 9 s, and each flap was a map version for every client. The down
   timeout went from 5 to 15 s. At full size the map version changed twice in the first wave and not at all in the others.
4. **Finding the control leader among 30 nodes.** `cluster up` took 131 s although the cluster was healthy within about a minute. The first
   guess was that 434 launchers polling the status overloaded the leader; slower polling left 11 of them stuck. The cause: any node
   answers a map request, the client remembered that node as the leader, and a node without a replica gave no redirect, so the client
   walked up to 27 others with backoff. Such a node now names a replica. With the fix, `cluster up` took 8 s on the client machine that was checked.
5. **Range reads of hot blocks.** The first full-size wave ran at about 200 jobs/s and was cut off by its time limit. One block served
   7,900 range gets a second, and only whole blocks were redirected. An owner now marks such a block as hot, and mounts fetch it whole.
   That was not the main limit: the next wave ran at about 170 jobs/s. Nor is it sufficient: in the last wave reads of a
   reference still took up to 55 s. See item 9.
6. **The root's shard.** With the block gets at 10 ms, metadata reads averaged 110 ms. One of the 30 metadata nodes served 17,600 lookups,
   9,000 inode reads and 7,200 lease renewals a second, at 200 ms each; most others served 1,500 calls. Every mount was renewing, so why
   the lookups? A renewal is held for 0.375 s and counts from its send, so a 1 s lease lapses between two renewals once a call takes over
   about 0.11 s. Lapsed leases turn into lookups, which keep the latency above that. With `lease_duration = "4s"` and nothing else changed,
   the wave ran at up to 520 jobs/s before item 5 stalled it, and at 249 jobs/s overall (linear would be 753). `peak` starts with no leases,
   and 60,000 operations/s completed at 14,200/s; the same collapse is the likely cause, but that run was not profiled.
   The leader now counts a renewal's latency in its wait, which moves the threshold from 0.11 s to about 0.48 s. With that and the default
   lease, the wave finished at 235 jobs/s (845,303 jobs/h, against 897,790 with 4 s leases), at about 340 jobs/s in its middle. `peak` still
   collapsed: one directory drew 22,400 lookups a second.
7. **Elections on a saturated link.** After the control leader's machine was killed under `churn`, the control group and its own shards
   had new leaders, but four groups that it had only followed changed leader up to 8 times between their two remaining nodes, and one call
   took 42 s. The likely cause is that one of the two led a hot shard and its link delayed heartbeats; see item 10.

## After 0.1.0

8. **The top directories, again.** Shared leases and follower reads removed item 6, once the hedges that multiplied an overload were
   paced ([shared-leases.md](shared-leases.md)). At full size, metadata went from 14,200 operations a second to 117,930.
9. **The stalled reads of item 5** were owners that fell behind with TLS handshakes and were then hedged nine times per get
   ([hot-blocks.md](hot-blocks.md)). The longest read of the full-size wave went from 53 to 13 s.
10. **The elections of item 7** were reproduced on a saturated link and fixed ([slow-links.md](slow-links.md)). At full size the loss of a
    metadata machine under `peak` then caused four elections, and a node leads four shards. `churn` was not repeated with a failure.
11. **The software tree's shard.** At f68ebd8 the wave ran at about 700 jobs a second in its middle, judging by its mutations, and 1,987,749 an hour overall. The tree
    has two subdirectories per directory, so it stays on one shard. Its leader served 17,800 calls a second at 57 ms and its followers
    15,700 and 13,700, while most nodes served about 7,000 at under 15 ms. Of 233,000 calls a second, 80,000 were renewals, mostly for
    the directories of jobs.
12. **No gain: spreading deeper, and releasing brief leases sooner** (commit 71c533c, reverted). With 120 shards it spread directories down to
    depth 5, and it cut an idle holder's renewals from 16 to 3. A new cluster then ran 987b4f2, which has other changes too, among them
    [early reads](early-reads.md). The hot shard was gone, but the total of calls was the same, and the time in `stat` fell by only 14%. The
    time in `rename` rose 2.7-fold, with the run directory's leader at 63 ms per mutation, and one client machine finished 20 s after
    the others. One run on other machines cannot tell a slow machine from a worse design, so the simpler code stayed.

| Full size | f68ebd8 | 987b4f2 |
| --- | --: | --: |
| Wave, jobs per hour | 1,987,749 | 1,701,004 |
| Its p50; p99; longest call, s | 6.0; 18.9; 13.0 | 6.2; 15.8; 9.5 |
| Metadata at 120,000 offered: achieved; p50; p99 | 117,930; 27 ms; 442 ms | 118,836; 21 ms; 381 ms |
| At 60,000 offered | | 59,508; 14 ms; 138 ms |
| `hotdir` by create; rename; directory rename, s | 1.8; 3.2; 1.2 | 1.6; 2.2; 1.6 |
| Their rates over the control's | 0.47; 0.52; 0.95 | 0.49; 0.87; 0.92 |
| `hotfile`, s | 7.1 | 7.2, 7.8 |
| One machine's ten mounts alone, s | 1.9, 2.2, 3.0 (on the 1/20 cluster) | 2.0, 2.8, 3.1 |

A `peak --scale 0.0625` of 10 s without failures achieved 98% of its metadata load and 88 to 89% of its writes and reads: the last 8 MiB
files take a second more, which counts. While the two storage machines were down and not yet replaced, `vulcan status` reported about
170 missing copies; it reported none after the repair. A local repetition gave such a count for blocks that had three
copies ([repair.md](repair.md#full-owners)).

## After 0.2.0: why a job costs more in a large cluster

The full size was not run again. On one shared machine, 30 mounts ran 16 jobs each, two at a time. A test build delayed each answer
by 10 ms, so that jobs were slow, and shared leases from 8 clients on. Each figure is from one run; counts repeat well, CPU times do not.

| 0.2.0, per job | 30 storage nodes | 600 storage nodes |
| --- | --: | --: |
| CPU of the mounts | 93 ms | 131 ms |
| New connections | 0.3 | 28 |
| TCP segments of all processes | 1,140 | 1,699 |

With 30 metadata nodes instead of 3, a mount made the same number of calls for jobs of the same length.

13. **Handshakes** were 19% of the mounts' samples with 600 nodes. A job makes about 40 attempts on storage nodes, so 16 jobs never
    leave the cold start. The key exchange was 5% and the server's certificate 4%, so cheaper cryptography was not tried. Resumption across
    nodes needs a shared ticket key, with which one node could pose as another. A relay for small blocks was not built: a mount that
    moves large blocks connects to every node anyway.
14. **Costs that go by time, not by work,** and so grow per job when anything else slows the jobs. The Go runtime's monitor thread was 23% of a
    mount's CPU, because a blocked FUSE reader keeps it polling for 10 ms after each request. The others are lease renewals, TCP keepalives
    and the workload's own polling.
15. **Listing a node's groups** was 75% of the storage nodes' samples in the first GC cycle after a map change. Commit 8ebbc6e shortens it.

| Change | Its own gain |
| --- | --- |
| A timer slack of 5 ms for a mount's monitor thread | Its CPU per job fell from 21.5 to 3.9 ms, its wake-ups from 1,343 to 211, and the mounts' CPU from 93 to 82 ms. 20 ms gave 84 ms |
| A dropped short lease leaves its shard 2 credits, not up to 16 | With 120 shards and jobs of 8 s, 56 renewals per job instead of 73, and no more reads |
| A get prefers a connected owner at equal load | With 200 nodes and 6 jobs per mount, 11.7 new connections per job instead of 13.7 |
| Keepalives after 3 minutes, not 15 s; a connection with a waiting call is pinged | 200 idle nodes and 10 mounts sent 1,619 segments a second instead of 2,274 |
| A node's connection stays for 30 idle minutes, not 1 to 2. A probe needs two late attempts or 250 ms | Not separated. On separate machines, 23.5 new connections per job instead of 24.5 in a short wave, and 9.3 instead of 10.8 in a long one |
| No gain: renewals start after 3 reads instead of 6 | 4 reads fewer and 3 renewals more per job. Not kept |

The slack needs `CAP_SYS_NICE`; without it a mount keeps 500 µs. In 17 alternating runs of `bench ops` on a busy machine, the median rates with it
were between 8% lower (`open`, `stat_absent`) and 5% higher (`create`). The later probe can add 0.2 s to a lone call that meets a paused node.

0.2.0 and 12b0511 then ran alternately in the two layouts of [figures-0.3.0.md](figures-0.3.0.md#all-nodes-with-a-tenth-of-the-mounts):

| 16 jobs per mount: three runs, or their median | Small, 0.2.0 | Small, 12b0511 | Large, 0.2.0 | Large, 12b0511 |
| --- | --: | --: | --: | --: |
| Thousand jobs per hour | 253, 276, 275 | 289, 305, 314 | 326, 251, 259 | 287, 368, 302 |
| Share of linear scaling per mount | 100% | 100% | 47% | 49% |
| p99 job time | 5.2 s | 4.9 s | 9.6 s | 7.0 s |
| CPU per job of the client machines | 232 ms | 206 ms | 376 ms | 301 ms |
| Of that, the mounts | 131 ms | 109 ms | 224 ms | 168 ms |
| New connections per job | 0.6 | 0.4 | 24.5 | 23.5 |
| Lease renewals per job, with the set-up's | 45 | 30 | 69 | 40 |

| 48 jobs per mount: one run | Small, 0.2.0 | Small, 12b0511 | Large, 0.2.0 | Large, 12b0511 |
| --- | --: | --: | --: | --: |
| Thousand jobs per hour | 282 | 299 | 325 | 340 |
| Jobs per second in the best 15 s, from the count of mutations | 97 | 110 | 150 | 151 |
| Their share of linear scaling | 100% | 100% | 77% | 69% |
| CPU per job of the mounts in those 15 s | 122 ms | 98 ms | 147 ms | 123 ms |

With 3 metadata nodes, 6 storage nodes and 8 mounts on a machine each, one default wave gave 304,000 and 387,000 jobs an hour.

12b0511 has
unrelated changes too, and lacks the preference for connected owners. The guess was that less client CPU would raise the share of linear
scaling. It did not: the small cluster gained as much, and the large one then waited for metadata calls. Packing six metadata nodes on a machine
put all their traffic through one network thread, so that layout does not predict the full size. Still open are the first handshakes, and
the software tree's shard of item 11.

## 60 storage nodes and 254 mounts on one machine

One run on 32 cores, with 3 metadata nodes (commit e63309f). `cluster up` took 2.1 s. Resident memory, median and maximum:

| | Idle, MiB | After the wave, MiB | Idle CPU, % of a core |
| --- | --- | --- | --- |
| Mount | 31.1, 31.6 | 129, 350 | 0.1 |
| Storage node | 31.8, 32.0 | 138, 176 | 0.4 |
| Metadata node | 48.9, 56.8 | 210, 214 | 3.8 |

`vulcan bench wave --scale 0.1 --jobs 2032 --jobs-per-mount 2` ran at 384,123 jobs an hour, with a p50 of 3.9 s, a p99 of 5.7 s, no failed
job and no wrong answer. Afterwards `status` was healthy and `fsck` found no problem.

## Before 0.4.0: the software tree's shard

A full-size wave of 81,280 jobs ran at 4.9 million an hour, with 1,145 of 3,100 ms per job in `stat`. One shard, evidently the software
tree's, served about 150 lookups per mount at 100 to 190 ms. The full size was not part of the checks of the two changes below.

16. **A cold mount needed 42 lookups for the tree's 63 directories,** because a response had the contents of two at most. The tree was
    too young for long leases, so each leader change discarded all of that. Follower reads do not help: they grant no lease.
    A lookup now prefetches the descendants that 33 requests have made popular. On one machine with 40 mounts, a `stat` of each of the
    300 files took 45 lookups and inode reads per mount before, and 5 after, from the 34th mount on. In the unit test, one response of
    33 kB replaces 42. An unconditional prefetch was not tried: it would lease other jobs' work directories, and add recalls.
    Short leases still cost each active mount a call per second until the tree is a minute old.
17. **The overload counted as delay.** Two successive leaders of that shard were each declared impaired twice in 28 s, and each move
    repeated item 16. The guess that a node's probe of itself covers its load was wrong. That probe bypasses the network's queues, and
    counts as 0 if its report is 1.5 s late; the logs do not show which applied. Nodes now report their call rate, and the latency of one
    above twice the median is ignored for 10 s. The cost is that such a node keeps its leaderships with a real delay too.
    The same logs have two metadata nodes impaired for packet loss, and six storage nodes for slow transfers ([leadership.md](leadership.md)).
18. **Unexplained: one directory rename of 7.1 s in `hotdir`.** That is the duration of a long lease, but those cover only inodes that
    are unchanged for a minute, and the phase creates all that it changes just before. TCP's retransmission of a handshake after 1, 2
    and 4 s would also fit. Neither was verified.

## Where the design was wrong

It assumed that directory leases keep the root's shard cool. They cost one renewal stream per client on that one leader, and they fail in
the direction of more load. It also assumed that a leader can serve all reads of its shard.
[shared-leases.md](shared-leases.md) has what replaced both.

## Mistakes in the runs

Workers were started by a script with fixed time limits, right after `cluster up`. Item 4 skewed their starts by two minutes, so the early
ones hit their limit in mid-wave. Three `peak` runs at the 1 s lease were cut off after 50 to 60 s with no result.
