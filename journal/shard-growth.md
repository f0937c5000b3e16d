# Growing the number of shards

A cluster that followed the deployment guide kept its 12 or 16 shards for ever, so its metadata could not spread over more leaders.

| Option | Assessment |
| --- | --- |
| Start with enough shards | Built first, as `init --planned-files`. It does not help a cluster that exists |
| Divide the shards during a restore | Built. It is a function of the backup's records, and changes no protocol. The file system is down for a backup and a restore |
| **Split a shard online** | Built last, on the rules of `namespace.Divider` |

Slots are assigned round-robin, so with a multiple of the shards each new one takes slots from one old one, which keeps its id. Nothing is merged.
Most tables begin with an inode, and go to its slot's shard. The queues of retired items are filtered item by item. The usage and the history
totals of each project are summed again from the records, which precede them in key order. A table without a rule fails the restore.

An intent names its shard in the decider's record, and its steps can belong to several of the new shards. So a backup with an intent is refused.
That costs nothing, because growth must stop the clients anyway.

## Online splits

`internal/meta/shardsplit` has the protocol. These choices kept it small:

| Choice | Instead of | Reason |
| --- | --- | --- |
| The source's leader drives, and only it aborts | An abort in the control group | One log orders the freeze and its end, so a commit cannot race an abort |
| A set of the keys written during the copy | A Pebble snapshot and a replay of the log | Commands are not divisible by slot, and a long snapshot keeps erased data |
| The target fills through its own log | Ingested tables | Repair, restarts and old disks need no new case |
| The freeze waits until no intent is left | Moving intents | An intent names its shard in the decider's record |
| `freeze_count` extends the Raft term | A check of each lease, wait and proposal | All state of a leader ends at once, by code that failovers already test |
| A check of the shard count after each loop | The count in each request | A loop sends the same requests as before. The GC cycle checks in its log entry |
| Nodes route by inode, and redirect | An error for a stale map | Only the lease cache of a client had to change |

The simulator detects three injected bugs: unrecorded writes during the copy, no ownership check, and no check of the shard count.
Hundreds of seeds found two real ones. A node that missed the plan could join the target only as a learner, so one lost disk
cost the majority. Its peers' notices now let it create its first replica, once per disk. And where two terms' leaders overlap, as they
do only in the simulator, the older one's end stopped the recording of the newer one's writes.

With 1.1 million files in one shard and 16,000 creates/s, three splits took 22 s on a busy machine, and a wave's longest call 0.65 s.

A split costs about 2 s even for an empty shard, because the plan reaches the nodes by heartbeats. If `node declare-lost` drops a split from
only some of the three groups, the tree's repair and GC would delete the names and blocks of the unlisted slots. Both therefore compare
each shard's slots with the map, and stop. The recovery [rebuilds the map](bugs/lost-splits.md) if only the control group has lost the split.
