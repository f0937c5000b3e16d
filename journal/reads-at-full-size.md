# Metadata reads and lease traffic at full size

## Problem

With 2,540 mounts, release 0.6.0 made 25 to 27 metadata reads, 7 lease renewals and 2 reports of atimes per job, and one node at a time
served thousands of reads a second ([wave-at-full-size.md](wave-at-full-size.md), leads 3 and 4).

## Counting by cause

One machine ran 12 metadata nodes with 120 shards, and 61 mounts with one job at a time. A throw-away build logged each call with its name and stack,
stretched a job to 1.8 s, and scaled the thresholds: 8 holders for long leases instead of 256, and 6 for popularity instead of 33.

| Cause, per job of 0.6.0's code | Calls | Outcome |
| --- | --: | --- |
| The software tree and the references | 15.5 reads | The tree was under a minute old, so its leases were short. It lies on about 30 shards, and a job returns to each after its lease has expired |
| The mode of `work/xx`, twice, and of `inputs/xx` | 3.0 | A mount rarely sees a bucket twice. Kept |
| The names after `work/xx` | 1.1 to 2.2 | Now come with the mode |
| The manager's polls of `.exitcode` | 3.0, and about 1.5 extensions | Kept. Leasing the absent name at the first poll would save one call that nothing waits for, and add recalls |
| The manager's log, listing, published names and their inodes | 5.5 to 6 | Kept |
| Relayed extensions | 2 to 3 | Every node relayed to every other, four times a second |
| Reports of atimes | 1.8 | One call and one log entry per mount, shard and 30 s |

## Changes

| Change | Rejected |
| --- | --- |
| An inode that 33 clients have leased joins the logged filter 5 s after its last change, and the logged ctime rises to cover it. The rule for a new leader's wait is unchanged, so older nodes honour it | A stable period of 5 s for all inodes: every input that is read once would be logged. Keeping a small tree on one shard: real trees are larger |
| A read that found a short lease expired on such an inode is followed by one revalidation of the shard | The leader announcing which leases have become long saves that call, about one per job in a run of 24, but is a new protocol on which safety depends |
| All clients use the same two relays, chosen by the wall clock, and others after 2 s | Fixed relays: one slow node would fail half of all batches for as long as it is slow |
| Those relays also merge the reports of atimes, once a second per shard. After a failure the client reports directly | Adding reports to other calls: a mount misses about half of the shards in 30 s |
| The read of a directory on another shard also leases the next component, which the mount takes from the caller's system call | Answering the kernel without the directory's mode |
| `opendir` makes one round of calls instead of two. A listing waits for the slowest of 33 leaders in each round; its own work took 35 ms for 40,000 names | |
| With 256 holders, a path walk gets no lease on the contents of an empty directory. Otherwise the first `mkdir` in each bucket waits for the slowest of ten mounts | |

Calls per job from the twelfth second of 24 jobs per mount, in three alternating runs. The tree was only seconds old at the start.

| | 360a2caf | 7e4e825f | By itself, in one run |
| --- | --- | --- | --- |
| `lookup` | 17.6, 17.0, 17.6 | 6.7, 6.7, 6.7 | Long leases: 8.2 to 9.3. The next component: 9.3 to 7.3 |
| The same over the whole run | 17.5, 20.4, 20.8 | 12.1, 12.5, 12.0 | |
| `get_inode` | 5.3, 5.0, 5.1 | 5.1, 5.0, 5.0 | |
| Direct extensions | 2.6, 2.4, 2.4 | 1.5, 1.5, 1.5 | |
| Relayed extensions | 3.0, 2.4, 2.5 | 1.3, 1.2, 1.3 | The relays alone |
| `report_accesses` | 1.9, 1.8, 1.9 | 0.4, 0.4, 0.3 | The relays alone |
| `read_changes` | 5.1, 4.1, 4.7 | 3.3, 3.2, 3.3 | The prefetch alone |

The jobs' pauses set the rate of those runs, so they show no time. The rule for empty directories has only a unit test: four stopped mounts did not reproduce that wait.

At full size, in one run each on the same machines, before the next component and the shorter prefetch, and with other changes to storage and transport:

| Per job | 0.6.0 | f428038f | Ten small clusters of f428038f |
| --- | --: | --: | --: |
| `lookup` | 18.7 | 11.5 | 11.2 |
| `get_inode` | 7.7 | 7.9 | 7.3 |
| Direct; batched; relayed extensions | 3.1; 0.4; 2.0 | 3.0; 0.4; 0.2 | 2.4; 0.1; 0.1 |
| `report_accesses` | 1.8 | 0.1 | 0.1 |
| Time in `stat`, ms | 202 | 153 | 129 |

## The hot node

That run showed that the hottest node serves mostly direct extensions, which no follower could answer. It had two causes.

1. **One shard, probably the software tree's top, took 8 s to reach long leases,** at 1,700 to 2,900 extensions a second. A popular inode left the filter after one
   second unless a new client took its long lease, but all clients had arrived in the first second. It now stays until one does. On one machine, with a tree older than 5 s,
   extensions and reads of the tree fell from 20 to 8 per job between 4 and 8 s, in one run each. Long leases became shorter between those two builds.
2. **A planned transfer ends the long leases.** A node served up to 8,500 extensions a second for 8 s before it gave a shard away for its load.
   Part of that was [a bug](bugs/repeated-extensions.md). The rest remains: the short leases of a popular shard cost each mount one call per 0.8 s, and five a second just before the transfer.

## Wrong guesses

- **Recalls do not explain the slow `mkdir` and `rename`.** At full size a job had 3.7 recalls of 6.5 ms on average. On one machine, four mounts were stopped for 600 of every
  660 ms, with ten mounts per bucket. Of all calls by mounts that shared no job with them, one took over 250 ms: a job's recalls concern only its own two mounts.
- **Nor does the split of the run directory,** which recalls a long lease from every mount. It waited 0.2 s in two runs at full size, and 0.5 s with the stopped mounts. A holder that has just died would
  delay it by the long duration. Recalling only the names would bound that by a short one, and was not built.

## Not built

- **Hedged reads on followers.** A follower asks the leader for its commit index, so it cannot answer before a starved leader does, and it grants no lease, so the next read is a call too.
- **Reads without a confirmation while the leader's own lease lasts.** That would save a call to a follower per read, but a cut-off replica would serve opens.
- **A cold tree in fewer calls than it has shards.** Only a shard's leader grants its leases, so a mount still reads each of the 30 once. A [sealed tree](sealed-trees.md) avoids that.

## Cost

The first change of a popular file can wait for a failed holder's long lease from 5 s after its previous change, instead of from a minute. That includes the small
directories that a burst has prefetched.
