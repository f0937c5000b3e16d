# Scaling to 2,540 mounts

The method and the figures are in [docs/scale.md](../docs/scale.md). These are the bottlenecks in the order in which they appeared.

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
   reference still took up to 55 s. That is open.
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
   took 42 s. The likely cause is that one of the two led a hot shard and its link delayed heartbeats; this was not confirmed.

## 60 storage nodes and 254 mounts on one machine

One run on 32 cores, with 3 metadata nodes (commit e63309f). `cluster up` took 2.1 s. Resident memory, median and maximum:

| | Idle, MiB | After the wave, MiB | Idle CPU, % of a core |
| --- | --- | --- | --- |
| Mount | 31.1, 31.6 | 129, 350 | 0.1 |
| Storage node | 31.8, 32.0 | 138, 176 | 0.4 |
| Metadata node | 48.9, 56.8 | 210, 214 | 3.8 |

`vulcan bench wave --scale 0.1 --jobs 2032 --jobs-per-mount 2` ran at 384,123 jobs an hour, with a p50 of 3.9 s, a p99 of 5.7 s, no failed
job and no wrong answer. Afterwards `status` was healthy and `fsck` found no problem.

## Where the design was wrong

It assumed that directory leases keep the root's shard cool. They cost one renewal stream per client on that one leader, and they fail in
the direction of more load. The candidates, none of them built: lengthen
the lease of a directory that has not changed for long; let followers or other metadata nodes sublease the top of the tree.

## Mistakes in the runs

Workers were started by a script with fixed time limits, right after `cluster up`. Item 4 skewed their starts by two minutes, so the early
ones hit their limit in mid-wave. Three `peak` runs at the 1 s lease were cut off after 50 to 60 s with no result.
