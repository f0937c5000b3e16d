# Metadata backups

**Problem.** Copy many Raft groups consistently without stopping writers, and keep the copy's blocks from the collector.
The options were judged by argument; only the chosen ones were built.

## The cut

| Option | Verdict |
| --- | --- |
| Snapshot each shard independently | A cross-shard rename can appear twice or not at all, and `.exitcode` without its outputs. |
| Pause all shards, snapshot, resume | A stall for every client, as long as the slowest shard takes. |
| Cut at a future hybrid logical time | Chosen. The clock is on every frame already, and an apply pays one atomic load. |

## The hold

| Option | Verdict |
| --- | --- |
| Pin the backup's epoch | Nothing deleted later is reclaimed: 690 TB a day at the target write rate. |
| Make reclamation skip what the backup names | Needs a creation epoch in every version, and requeues the skipped items in each cycle. |
| Log the snapshot's marks in the shard | Chosen. Exact, replicated, 8 bytes per block, and the namespace does not know of it. |

## Traps of the restore

- The new, empty cluster runs GC cycles before the restore. Their marks are complete and empty, and would condemn blocks
  with low stamps. A storage node refuses another cluster id, and adopting the id voids all earlier cycles.
- Stored records contain log indexes, such as the heads of the retirement queues. A new log starts at 1, so the restored
  shard would never reclaim again. The wrapper adds an offset to every index.
- A shard that resumes transaction recovery must not get an answer from one that is still empty. Clearing, loading and
  activating are therefore separate rounds over all shards.
- Found by the end-to-end test: a client of the lost cluster quietly replaced its expired session and carried on, although
  inode and version numbers after the backup are issued again. Sessions and heartbeats now name the incarnation of the
  metadata, and a refused client fails all further calls.
