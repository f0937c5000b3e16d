# Migration

`put -r` as root dropped owners, ACLs, extended attributes and hard links, stopped at a FIFO, and could not resume.

| Question | Options | Choice |
| --- | --- | --- |
| Engine | Extend package `transfer`, or write another | Another. Most of `transfer` narrows permissions so that a copy gains no reader, and an archive must reproduce them exactly |
| Destination | rsync's rule, which is repeatable, or cp's, which `put` has | cp's. But a repeated command would then copy into its own first copy. So `--update` refuses a destination that has one of the source's first names, and the manual uses `SOURCE/.` |
| Dividing the work | By directory, by `d_ino`, or by path | By the hash of the path, and of the inode number for a file with several names. `d_ino` would spare each worker the `lstat` of the others' files, but would lose files wherever machines disagree on inode numbers |
| Times of directories | A barrier between the workers, or none | None. Each worker sets them after its own changes, so the last one leaves the right ones |
| Hard links | A map that forgets a file at its last name, or a database | A temporary Pebble database. In a conda environment most files have a name outside the tree, so the map would keep them all |
| `trusted.*` and `lustre.*` | Drop or store | Store, for root. `rsync -aHAX` fails on the first that it cannot set, and accepting one without storing it would be a wrong answer |

A new name of an unchanged file can be seen before its old ones. `--update` then copies the file again, and links the others to that copy.

## Speed

The targets were five times `rsync -a` through a mount on small files, and the mount's stream rate on large ones. These are the seconds of three runs of
`scripts/measure-migration` on tmpfs, on a machine with 32 cores and a load of 120 to 250 from other work. They show only the order of magnitude.

| Cores for the cluster and the copy | `rsync -a`, 10,000 files | `put --archive` | `cp`, 1 GiB | `put --archive` |
| --- | --: | --: | --: | --: |
| All | 85.7 | 2.8 | 2.1 | 1.2 |
| Two | 57.2 | 9.2 | 5.9 | 4.5 |
| Two, while the load rose | 66.6 | 23.5 | 6.2 | 11.1 |

The last run missed both targets. An idle machine of 32 cores, with the cluster on tmpfs, then gave these seconds in three runs:

| `rsync -a`, 2,000 files | `put --archive` | `cp`, 1 GiB | `put --archive` |
| --- | --- | --- | --- |
| 13.0, 12.7, 14.0 | 0.66, 0.62, 0.63 | 1.9, 1.9, 2.0 | 3.0, 0.86, 0.89 |

That is 20 times `rsync`, and in the median twice the rate of `cp`. The first large copy, on a machine that had just started, was slower than `cp`.
With release 0.5.0, `rsync` took 14.6, 15.1 and 13.1 s.
