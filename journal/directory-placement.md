# Directory placement

## Problem

A directory on its parent's shard is made and removed by one log entry. One on another shard needs two in sequence, but
spreads load. The wave's renames into the run directory cross shards unless the whole run is on one, and a mount makes
only one such rename at a time, so the guess was that placement would decide the wave's rate.

## Measurement

`vulcan bench wave`, 8 mounts, 3 metadata nodes (12 shards) and 6 storage nodes on one otherwise idle 32-core AMD EPYC
virtual machine, commit 633bb51, three alternating runs of each value of `meta.directory_placement`:

| Policy | Jobs per hour | Total time in rename | In mkdir and rmdir |
| --- | --- | --- | --- |
| `local` | 403,000, 480,000, 436,000 | 238, 188, 186 s | 81, 69, 74 s |
| `adaptive` | 401,000, 454,000, 487,000 | 404, 372, 292 s | 70, 59, 58 s |
| `spread` | 412,000, 550,000, 414,000 | 421, 251, 431 s | 106, 71, 106 s |

The guess was wrong. `local` halves the time in rename, but the rates differ less than the runs of one policy do: at
that commit, other costs bounded the wave.

## Choice

`adaptive`: spread at depths 1 and 2, and from a parent's 17th subdirectory on. It had the cheapest mkdir and rmdir, and
unlike `local` it grows with the cluster. Spreading by measured load, as first planned, was not built: a run creates its
long-lived directories before its load appears, and files never move, so the signal would come too late.

## Deep trees, and overloaded shards

A project of 12 x 12 x 4 directories had all 576 leaves on one shard, because no directory had 17 subdirectories.

| Option | Judgement |
| --- | --- |
| The shard's load and size alone | Too late for that project: its 732 directories precede its load, and do not change the size of a shard with millions of inodes. Kept for trees that grow while they are used |
| Count the new directories of each slot per minute | By arithmetic, 1,000 jobs a second with three subdirectories each put 44 into every slot, so all of those would spread |
| Count them per subtree in the inode | A new format, and a write to the subtree's root at each mkdir |
| **Count them per subtree in the leader's memory** | Chosen. A new leader forgets the counts, which keeps up to 32 more directories together |
| The less loaded of two random shards as the destination | With an even load it ranks by noise, and gives one shard twice its share until the next measurement. A random slot is redrawn only if its shard is overloaded |

A directory that spreads starts a new count, so the leaves usually stay with their parents: `TestLargeNarrowTreeSpreadsOverAllShards` requires that of
nine in ten. An rmdir lowers the count, so a lock directory does not start to spread. The control leader already had each shard's request rate and
inode count, and returns the overloaded shards with the metadata nodes' heartbeats.

On a running cluster of 12 shards, `mkdir -p` of that project gave each shard between 14 and 100 leaves. Its rate under load was not measured again.
