# Release 0.4.0 on separate machines

The methods are in [docs/reference/performance.md](../docs/reference/performance.md) and [docs/reference/scale.md](../docs/reference/scale.md). Rates are in thousand jobs per
hour, with the mid-run rate in brackets. Each row ran on one set of machines.

## 3 + 6 + 8 machines

| Workload | Commit | That commit | Release 0.3.0 | MooseFS | CephFS |
| --- | --- | --- | --- | --- | --- |
| Wave, before the leases | 5f3e8e1 | 191 (220) | 195 (209) | 99 (126) | 115 (151) |
| The same machines, with leases and hints | 87a82b0 | 331 (445) | | | |
| The same, with a rename's names leased in advance | 4c65cec | 400 (500) | | | |
| Wave | 540a87b | 414 (546), 364 (493), 411 (568) | 250 (317), 228 (286), 242 (281) | 106 (157) | 75 (107) |
| Wave | 540a87b | 409 (524), 447 (549) | 288 (369), 238 (313) | 72 (147) | 78 (120) |
| Wave, each job on one mount | 540a87b | 487 (568), 534 (605) | 259 (310), 217 (247) | 118 (152) | 149 (206), with 2 failed jobs |
| `publish`, per second | 4c65cec | 98, 90 | 103 | 233 | |
| `publish`, with replacing renames staged | 540a87b | 177, 161, 175 | 79, 68, 82 | 231, 307, 230 | |

The runs of 540a87b had 3,600 jobs, those of 0.3.0 1,600 and the peers' 1,000, for similar durations. The medians give 1.7 times 0.3.0 with a remote manager,
against a target of 2, and 2.1 times on one mount, against 2.5. The first rows suggested 2.05, from single runs of different lengths.
Reads per job fell from 83 to 14, but the mutations are as many as before, and each costs about 12 ms.

The half-failed nodes ran on 5f3e8e1, `large-files` on 87a82b0, the capped disks on 4c65cec, and the killed nodes and `single-caller` on 540a87b.
In the order of the manual's table, 0.3.0's single caller took 12.0, 2.7, 2.9, 5.2, 6.3, 17.5, 9.2, 3.3 and 12.5 s.

## 12 + 48 + 64 machines

| Commit | That commit | Listing p99 | Release 0.3.0 | Listing p99 |
| --- | --- | --- | --- | --- |
| 565a4c2 | 1,748 (2,212) | 2.1 s | 624 (676) | 6.2 s |
| 6eef233 | 2,042 (2,705) | 1.5 s | 996 (1,322) | 2.4 s |

At 565a4c2 a job spent 554 of 1,780 ms in `rename`. The first guess, extra calls for a split directory, was wrong: the shards' counters showed one
call per rename, of 27 ms. Lookups in the run directory hold its kernel lock while a rename waits for it, so they now read before the kernel takes it.

## Full size

The wave ran at 4,921 (6,153) on b5a7201, against 278 (319) at 1/20. With the prefetch of popular subtrees ([scale.md](scale.md)), 3390b52 ran at
5,884 (7,775), and `stat` fell from 1,145 to 409 ms per job. A third wave on those machines filled their disks and was abandoned.

**The metadata load collapsed.** At 120,000 operations a second, 3390b52 took 91 s for 10 s of load, and 2,890 calls failed.
The benchmark also counted 158 wrong answers, because its final listings expect every mutation to have succeeded. Each of the 42 whose
message was kept names a file whose mutation had failed with `EIO`. One shard had the run's top directory, and each of its three leaders was saturated in turn.

The explanation that fits is a feedback loop. A lease counts from its request, so a reply after more than 1 s grants nothing. Each of a mount's
128 callers then sends its own read for the same directory, which keeps the queue longer than 1 s. Follower reads grant no lease, so they do not end it.
Tests on one machine had missed this: they had few clients, and preceded the leases.

Commit 6eef233 limits each client to two reads of a busy shard, checks the leases again after the wait, and sends a client with expired leases to
the leader. With the mounts restarted on it and the same servers, two runs took 10.7 and 11.7 s with no failure. The three parts were not measured separately.
The p99 of 1.1 and 5.2 s is still worse than the 442 ms measured before 0.2.0.

## Power loss

All nine servers lost power twice under the recorded workload, on 540a87b: 162,830 operations, none failed, and `fsck` was clean.
The recorders were on eight machines, and `check --clock-error 200ms` reported 66 objects. The nine reports that were kept say that the search timed out;
the clock uncertainty was 15 ms. A search over constant clock offsets then found ones within 8 ms under which every object is linearizable with no uncertainty at all.

A second run, on 94ef78b, had all eight mounts on one machine and so one clock. All servers lost power once, and the metadata nodes again:
55,434 operations, no failure and no violation. Prefer that set-up.

An earlier attempt had no result, because the copied configuration was not synced and the power loss emptied it.

A third run, on 9b732a2, cut all servers once, and then two metadata and three storage nodes: 63,326 operations, no failure, no violation, and a clean `fsck`.

## After client-confirmed reads, the request loop and popular paths

The manual's figures are from these runs. Each column had its own 17 machines, on 0f5c2ae. The second and fourth ran the systems in reverse order.

| Workload | System | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --: | --: | --: | --: | --: |
| Wave | Vulcan | 446 (526) | 498 (620) | 426 (563) | 357 (475) | 249 (507) |
| | Release 0.3.0, 2,200 jobs | 256 (308) | 320 (369) | 254 (313) | 204 (265) | 203 (279) |
| | MooseFS | 80 (129) | 122 (178) | 63 (118) | 61 (111) | 49 (61) |
| | CephFS | 99 (128) | 98 (124) | 84 (175) | 47 (99) | 84 (140) |
| Each job on one mount | Vulcan | 478 (582) | 396 (532) | 532 (620) | 315 (358) | 423 (626) |
| | Release 0.3.0 | 332 (394) | 242 (291) | 241 (302) | 283 (339) | 268 (349) |
| | MooseFS | 91 (125) | 74 (122) | 58 (84) | 87 (119) | 73 (105) |
| | CephFS | 145 (224) | 76 (88) | 108 (225) | 99 (194) | 110 (217) |
| `publish`, per second | Vulcan | 315 | 242 | 261 | 258 | 199 |
| | MooseFS | 234 | 179 | 201 | 182 | 226 |

The wave is still 1.7 times 0.3.0, so [shorter reads](metadata-round-trips.md) and [cheaper requests](request-loop.md) did not move it.
On one mount it is 1.6 times, where two earlier pairs gave 2.1. Single pairs range from 1.1 to 2.2, and the two commits were not compared directly in that mode.
One caller took 15.7 s for all steps, and 37.0 s with 0.3.0, in one pair. That pair and `large-files` ran on 6c79f22, and the wave on one machine on 9e66f0d.

**Wrong guess.** One run with the congestion control `cubic` instead of BBR shortened mutations from 12.0 to 10.4 ms. A closer comparison, with Reno, showed no gain.

**Half-failed machines** ran on 46e3564. `status` named them after 1 to 21 s, with two exceptions: a lossy storage node once took 32 s, and a client at
1 Mbit/s was not named in 30 s. It also reported the handoffs of hedged puts as a problem. All three were changed. On 6dc7a7a, which also ran the storage
node at 1 Mbit/s, it named that client after 9 s, but still reported 21 missing copies for 4 s without a fault. The waves with slow disks, and the first with that client, were ended before their reports.

**64 clients** ran on 6dc7a7a: 1,908 (2,298) against 729 (792) for 0.3.0, whose listing p99 was 7.8 s.

**Full size** ran on 6c79f22. Both it and the 1/20 cluster were 30% slower than on the earlier machines. Stalled links are the likely cause, but no
run compared the two commits. The metadata load's p99 fell from 1.1 and 5.2 s to 0.26 s, and directory renames from 7 s to 1.5 s or less.
Eight storage nodes were declared impaired, all on one machine whose links had stalled. Copying the results overlapped the start of the wave with failures,
whose longest `stat` began 20 s before the failures.
