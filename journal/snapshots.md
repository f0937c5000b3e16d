# Snapshots

## Problem

History lasts a day, and a backup has only metadata, so last month's inputs were gone. `restore --at` is no snapshot either: history's
times are not in log order, and it has no extended attributes.

## Options

| Option | Why not, or why |
| --- | --- |
| Versioned records in the shards | Instant, but a shard cannot tell which inodes lie below a directory, so every snapshot would pin the whole cluster. Reads would stay on the metadata nodes |
| `clone` of the tree | Not one instant, and costs one inode and several log entries per file |
| Export a cut as a Merkle tree of blocks | Chosen. One walk per snapshot, but equal subtrees are stored once, a diff skips them, and an off-site copy needs only blocks |

## Decisions

- **Intents are resolved inside the cut.** A live decider may know a later outcome. In a study of 200 backup cuts during 153,669 renames,
  ignoring intents lost or duplicated a file in 198, and using only logged decisions missed an acknowledged staged rename in 23. Counting
  a staged transaction as committed when all participants have their intents was right in all.
- **No data block is stamped.** A stamp rereads three copies, which would make a snapshot cost as much as reading the tree three times.
  The exporter pins an epoch before the cut, and the shard refuses the publication once its fence has passed that epoch (G6).
- **A series shares one set of marks.** An export logs only the hashes that its predecessor lacks at the same path. A deletion rebuilds
  the set from the remaining roots. The price is that a renamed file counts twice in the pinned bytes.
- **An empty series keeps its record.** Otherwise its revision would return to 0, and an exporter whose marks had been deleted could publish.
- **The snapshot mount is separate** from the live one. It has no writers, leases or views, so it needs none of `openfile`.
- **Owners create and delete through their mount**, which therefore needs the calls for cuts and series. The alternative was an exporter on
  the metadata nodes, which would put a walk's memory and block uploads on the machines that serve the main job. An unscoped client can
  already read and change every file, so the calls reveal nothing new. They do let a compromised client machine delete snapshots, against
  which only an off-site copy protects. Schedules stay with administrators, and scoped credentials are refused.

## G6 in the simulator

G6 had only a model. The `gc` scenario now has exporters that pin, read a newest version, sleep for up to several cycles or past their
session, and publish it on any shard through the production code of series. Twelve runs published 304 snapshots, and the fence refused 8.
The scenario detects a pin that follows the read, and a publication without the fence check.

G6 also needs that no published cycle scans a shard after a later fence. Otherwise the cycle could scan the series before the publication,
and the version's own shard after its reclamation. Only the control leader's term ensured that. `ScanMarks` now refuses a fence above the
cycle's horizon. A horizon of 0 is exempt: backups scan with it, and such a cycle sweeps nothing.

A second model tested a running cluster: renames and saves across shards beside kills of every metadata node and continuous GC, low space,
and the access rules through the snapshot mount as three users. It found no fault in snapshots.

## Speed

All figures are three runs on an idle machine of 32 cores, with the cluster on tmpfs.

A first snapshot of 1 million files took 2.12, 2.11 and 1.99 s, and a second one 1.58, 1.59 and 1.50 s. Back-to-back snapshots of that tree
beside `bench wave --scale 0.4` captured about 400,000 files a second, and cost the wave a quarter of its rate:

| Thousands of jobs per hour, mid-run | Before | During snapshots | After |
| --- | --- | --- | --- |
| No limit | 433, 618, 667 | 427, 473, 475 | 600, 659, 685 |

The goal was 100,000 files a second at a cost under 10%. A fixed limit would slow idle clusters fourfold, so each shard now reports whether
it serves other calls, and only the reads of such shards are limited, to 115,000 files a second. An idle snapshot still takes 1.9 to 2.4 s, and
one beside `bench wave --scale 0.6` 9.0 s. That wave ran at 586, 606 and 536 thousand jobs per hour, against 491, 693 and 705 in alternate
runs without snapshots. The medians differ by 15%, so the goal is missed, although the ranges overlap and the host was contended in two runs.
The exporter shared the cores with the whole cluster and the jobs. Running it on a machine of its own was not tried.

Copying 4 GiB took 1.39 to 1.55 s with `get`. A push took 0.93, 0.94 and 0.93 s to a directory, and 1.75, 1.71 and 1.75 s to MinIO. A restore
took 6.55, 2.52 and 2.55 s from the directory, and 2.87, 3.03 and 3.00 s from MinIO, so half the rate of `get`. `mirror verify`, which reads,
decrypts and hashes the same blocks, took 0.37 s; the rest of a restore is storing three copies.
