# Planned size and the replica count

## Problem

A cluster created as `deployment.md` said had three metadata nodes, and therefore 12 shards and three replicas permanently. After growth
to 15 nodes, three of them led no shard, and the loss of two nodes could still stop a shard.

## Shards

Replicas and leaderships already move online, so enough shards at creation cover tenfold growth without a split protocol. A planner test
grows 128 shards from 3 to 30 nodes: every node ends within one of the mean replica count, and leads two to six groups.

Shards have a cost. An earlier single run, on three nodes of one loaded machine, gave:

| Shards | Idle cores per node | Metadata CPU per create |
| --: | --: | --: |
| 12 | 0.03 | 299 µs |
| 64 | 0.04 | 377 µs |
| 256 | 0.09 | 556 µs |

| Option | Result |
| --- | --- |
| Always 256 shards | Rejected: a small cluster would pay 86% more CPU per create |
| One shard per 16 million files | Rejected: 400 million files would get 32 shards, too few to even the load of the 30 nodes that were tested |
| One per 4 million files, rounded up to a power of two, at most 256 | Chosen. A power of two divides the 4,096 slots evenly |

`init` writes the number into each initial member's file, so a later release with another formula cannot make them disagree.

## Placement groups

The planned size does not choose their number. `placement.GroupCount` is a constant of the on-disk format, which the block store, the
marks and repair all use, and released clients compute owners from it. With 600 storage nodes each owns 82 groups, whatever its
size. Rebuilding 120 TB in 8 hours then needs 51 MB/s per group. That is arithmetic, which ignores nodes that serve several of those
groups, and no rebuild was measured.

## Replica count

`SetReplicaCount` changes only the target in the map. The planner already added one replica of a group at a time, and now also drops one:
never the preferred leader, and the follower whose loss leaves the most failure domains. It drops none while a member is down or
impaired, because a group of three with one failed member survives no further failure. Five replicas are refused on fewer than five
nodes, since four voters tolerate no more failures than three. The call needs format 6, because an older control leader drops nothing.

One run of `TestReplicaCountChangesUnderLoad` used 256 almost empty shards on one machine, and killed a metadata node immediately after
each `set-replicas`. Each change took 32 to 33 s including `fsck`, no write failed, and each of the five nodes led 51 or 52 groups.
