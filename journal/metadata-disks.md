# Metadata disks that hang, fill or are damaged

Figures are from three metadata nodes on one machine with a load average of 25 to 43 on 32 cores.

## A hung disk

With one node's file system frozen, all work stopped. A leader commits without its own disk, so it kept sending heartbeats
until 64 MiB waited for the log, and then refused every proposal.

| Option | Verdict |
| --- | --- |
| Exit after a timeout | A process in uninterruptible I/O may not end, and a hiccup of shared storage would end all nodes |
| Stop the heartbeats | With all disks slow, every leader would resign in turn |
| Transfer the leadership if the others have a working majority | Chosen. Envelopes carry the stall, so leaders stay when all disks hang |

A log append counts as stalled after 1 s, and an apply job, which also competes for processors, after 2 s. An idle node
appends an empty record every 2 s. With the first initial member frozen for 45 s, 12,447 calls had no failure, and the longest took 0.42 s.

## A truncated log

A cut file looked like a torn last record. Comparing the file with the configured segment size was the first idea. It misses
cuts in the part by which a segment grows before each switch. The header now has the size, written after the growth is durable and
before the record is acknowledged. Only appends that extend the file pay the second sync. The field lies in padding, so no version changes.

A damaged directory is renamed and the node rebuilds. Refusing to start was the old behaviour, with the advice to empty
the directory, which may be the last copy. We also rejected deleting it after the rebuild: a node cannot see every group that it once held.

A damaged last record still cannot be told from a torn one, nor a zeroed tail from unused space. Only peers detect those.

## A full disk, and no descriptors

Pebble repeats a failed flush without a pause and treats a failed write of its manifest as fatal. A wrapper of the file system now
waits on `ENOSPC` and `EMFILE`, which turns both into the hung disk above. Compactions fail instead, since a waiting one would
keep its partial output. After 15 s without descriptors no node had exited, and saves resumed.

- The thresholds follow the size of the database. A percentage of the disk would refuse work on a shared disk with 100 GB free.
- A group is full when its emptiest majority is. Refusing as soon as one replica is full would make one disk stop the cluster.
- Returning `ENOSPC` straight from the leader is wrong, because the request may be a retry of one that took effect. The leader logs
  a `Cancel` under the request's identity, which needs no change of the state machine or the format.
- Commits are refused only at half the threshold, because many programs ignore a failed `close`.

On 600 MiB disks, 48 writers of extended attributes got `ENOSPC` with 196 MiB free. After another program had taken the rest, all nodes
restarted on their reserve files and served an unlink. Deleting that program's file and the writers' files brought back 431 to 471 MiB.
