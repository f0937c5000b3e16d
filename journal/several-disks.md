# Storage nodes with several disks

## Problem

A node had one data directory. A server with twelve disks needed RAID, which adds redundancy to three copies or loses all
twelve at once, or else twelve processes with their own ports, names and certificates.

## Options

| Option | Verdict |
| --- | --- |
| Each disk is a node in the map | Not built. 7,200 disks would own 7 of the 16,384 groups each, too few to balance. With fewer than three failure domains, three copies could share a process |
| The hash fixes the disk | Not built. Every added or failed disk would move blocks, and a directory of 0.3.0 would break the rule from the start |
| A block may be on any disk, and each disk keeps its own index | Chosen. A lookup asks all indexes at once and takes the first good copy. A node with one disk bypasses all of it |

New blocks go by rendezvous hashing, weighted by free space. "The emptiest disk" would send every write to a replacement.

A failure could lower the node's weight by the disk's share. But the groups that then move are spread over all its disks, so
nearly twice the disk's bytes would be copied, and the groups would move back after the replacement. The weight therefore stays, and the
node registers again, which peers already take for a restart with an unknown disk. In the test the number of fetched blocks equals
the number on the failed disk. The cost is that one node receives all of them: 4 TB take 53 minutes at 10 Gbit/s.
A large cluster spreads them first ([hard-disks.md](hard-disks.md)).

## What can stop the other disks

- A hung call cannot be cancelled. Each call runs in its own goroutine, which is abandoned when the disk is detached. A put
  copies its bytes first, or a late write would store a recycled buffer under a valid header.
- Heartbeats called `statfs` and took the index's lock. They now use the last value after 250 ms.
- Pebble ends the process if it cannot write its manifest, and its marker files panic on a failed sync. The first now parks the
  goroutine and fails the probe, and the second is recovered. The panic remains possible when Pebble rotates its manifest.
- Pebble's file locks go by path, so a disk that never closes locked out its replacement. The locks now go by inode.
- A detached store keeps retrying its flush by path, which by then can be the replacement's. Its paths are now fenced.
- After a lazy unmount all open files work, and the probe created its file anew. It now checks the marker file too.

## Measurements

Three nodes, written by 0.3.0. One was upgraded in place and given two more disks with XFS. One run; each step saved 60 files of 300 kB.

| Event | The saves took | Afterwards |
| --- | --: | --- |
| None | 0.2 to 0.7 s | 22, 22 and 16 new blocks on the three disks |
| One disk frozen | 11.8 s, as there was no fourth node | Detached; the node had all 180 blocks again |
| Another one shut down | 0.2 s | Detached; all 240 blocks on the last disk, and `fsck` passed |

A slow disk is only reported. Its siblings are a poor reference, since a new disk takes more writes than they do.
