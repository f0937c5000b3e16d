# Erasure of a file

## Problem

After a deletion and two runs of `gc run --retention 0s`, segments still had all three copies of a small file, and every Raft log had its
name. That command also discards everybody's history.

## Decisions

- **Erasure deletes no block itself.** It moves the file's history items to the transient queue, and ordinary garbage collection does the rest.
  Deleting by hash would be faster, but a concurrent save of the same bytes would lose its block, and G1 to G5 would need a second proof.
- **No cluster-wide lock.** A lock against exports and pushes would need a lease, recovery and a check in each of them. Garbage collection already
  waits for the pin of any export or clone that could have read the file, so listing the holders again afterwards gives the same answer.
- **Former names are deleted without marking the directory incomplete.** Reclaiming them normally would make `restore --at` refuse every
  earlier instant of that directory.
- **The receipt is the job's state.** Once history is gone, nothing in the cluster leads from the path to the hashes. Keeping that state in the
  cluster would keep the name there.
- **Backups are judged by time.** The cluster has only a backup's marks, and a backup has names and versions that history has since dropped.
- **Nodes purge everything that is deleted**, not only the file's records, because the hashes of dropped versions and of snapshot tree
  blocks, which have the name, are unknown.

## Pebble

A manual compaction of the whole key range is not enough:

| What remains | Remedy |
| --- | --- |
| Keys that an open snapshot can see | Wait until every snapshot is newer than the purge |
| Tombstones, which contain the name, in a table that was moved to the last level. Pebble never compacts that level by itself on request | Write a deletion of range keys over the table. It matches no point key, but overlaps the table and so forces a rewrite |
| The first and last key of each former table, in the current and the previous manifest | Flush until Pebble has started two new manifests. The limit on their size is 4 KiB instead of 128 MB |
| Files that an iterator still reads | Wait until they are deleted |

A manifest limit of 1 byte needs fewer flushes, but then almost every flush of a small database also creates a file.
Tables are compressed, so a search of their raw bytes can miss a name. The tests decode them.

## The Raft log

Zeroing the older segment from its start would give recovery a new state to get right: an empty segment beside a current one whose first frame
is damaged. Two early switches instead put later frames at the start of both segments, and only bytes that recovery ignores are zeroed.

## Cost

On two shared cores, one metadata node with 1.2 million files took 0.8 s to list the holders and 9.4 s for the whole erasure.
