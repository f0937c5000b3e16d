# Growing the number of shards

A cluster that followed the deployment guide kept its 12 or 16 shards for ever, so its metadata could not spread over more leaders.

| Option | Assessment |
| --- | --- |
| Start with enough shards | Built first, as `init --planned-files`. It does not help a cluster that exists |
| **Divide the shards during a restore** | Built. It is a function of the backup's records, and changes no protocol. The file system is down for a backup and a restore |
| Split a shard online | Not built. It would reuse `namespace.Divider` |

Slots are assigned round-robin, so with a multiple of the shards each new one takes slots from one old one, which keeps its id. Nothing is merged.
Most tables begin with an inode, and go to its slot's shard. The queues of retired items are filtered item by item. The usage and the history
totals of each project are summed again from the records, which precede them in key order. A table without a rule fails the restore.

An intent names its shard in the decider's record, and its steps can belong to several of the new shards. So a backup with an intent is refused.
That costs nothing, because growth must stop the clients anyway.

## What an online split still lacks

- Every read and command must check that its shard owns the slot, and every call must carry its caller's shard count. Above all, a sweep must
  refuse the marks of an old shard list, or it would delete live blocks.
- Only bootstrap creates Raft groups.
- The copy must follow the source's changes until a freeze, and a commit or an abort in the control group must end that freeze.
- The simulator must crash each role at each step.
