# Sealed trees

## Problem

Three quarters of a job's FUSE requests are LOOKUPs, and a warm import took ten times as long as on a local disk. `mount.entry_cache` saved 15% of
the wave's CPU, but a paused mount could leave a stale path, because a mount cannot reliably recall a kernel entry. Thousands of mounts also read the
same tree from one shard.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How an unseal ends the kernel's cache | Notify each entry: needs the parent's lock, and the mount would have to remember absent names. Clone the tree and exchange the names, the first design: it must rebuild owners, times, hard links, history and quota, and ctimes and inode numbers change | **The same inodes, and a new kernel node for the root.** The root's entry is never cached, so its next LOOKUP cuts off everything below it |
| What the cached entries still reach | A check of the ancestors at each request: a file has several paths. Nothing: built first, and it broke bind mounts of files and `/proc/self/exe` | **Only what a second path walk reaches.** The nodes of an ended seal refuse opens and changes, a file only at a thread's first attempt. Later LOOKUPs return new nodes |
| Deletion | A transaction that detaches the root, and a walk that retires inodes | **`unseal`, then `rm`.** No further mechanism |
| Where mounts read | Any replica without a lease: still three machines. The snapshot format: it has no inode numbers, link counts or ctimes | **A manifest in blocks**, in pages of 8 KiB. The root's inode record keeps it from garbage collection |
| Which nodes serve it | A second file system with stateless nodes: it would repeat locks, holds, read-ahead and the retention of mounts, and a seal would break `getcwd` inside the tree | **The ordinary nodes**, with a pointer into the manifest |
| How to find open writers | Shards do not know them. A lock per writer adds two mutations to every job. A delayed lock makes each seal wait for that delay | **A census through the session renewals**, before and after the freeze. It costs nothing while nobody seals |

A forged manifest could give a mount the inode numbers and modes of another project, so the scope guard drops the manifest of a scoped client. A
manifest's hashes open all files of the tree, so a tree must lie in one project.

## Simulation

`TestN7SealedTreeEqualsItsManifest` runs the real walk on three simulated shards with lost and repeated calls, beside renames, links, splits,
saves, two competing commands and kills. While a seal holds, the shards must equal the manifest. Without a kill, unsealing the roots must leave no
mark. 5,000 seeds pass. The kernel's part is tested on a real mount, with pauses.

Five planted bugs failed within 14 seeds: steps on a frozen inode, unfrozen partitions, a publication after the end of the seal, no cleanup after
that end, and a directory's state from before its listing. 600 seeds missed the removal of either wait for earlier transactions, so
`TestN7AbortOfAnEarlierTransactionChangesNoFrozenFile` covers that case.

What the simulation and the first tests found:

- A rename of a second hard link, in a directory that was not frozen yet, changed a frozen file (seed 625). A frozen inode now keeps its ctime, and a
  freeze waits for a transaction whose abort would restore it.
- A killed command left a mark on a partition whose directory another command had thawed (seed 242). `unseal` could not reach it.
- The root could be renamed within its directory, but not to another one. Both are allowed now.
- `ls -l` read the ACL of each directory from its shard: 107 calls for 100 directories.

## Measurements

An idle 32-core virtual machine, at 98de335f. Python 3.11 imports `asyncio`, `email`, `http.server` and six more packages from a compiled copy one level below the
mount point. Each figure is the median of 11 imports, in ms.

| tmpfs, before and after | Unsealed | Sealed | Sealed, through a bind mount of the tree |
| --- | --- | --- | --- |
| 98, 99 | 278 | 209 | 136 |
| 94, 90 | 291 | 186 | 123 |
| 84, 114 | 284 | 200 | 136 |

By its path, the import takes twice as long as a local one, which misses the target of 1.5. The requests are at the design's minimum: 93 modules made 549 LOOKUPs, all
of the root, and one OPEN, FLUSH and RELEASE each. The mount's handlers took about 20 ms of that, so most of the gap is the two wake-ups per request. The
request loop stops polling for a caller that pauses for over 60 µs, as Python does. A [longer poll](request-loop.md#a-single-caller-that-computes) later gave 1.7 times. Without FLUSH, `close` would not end `fcntl` locks.

One run of `bench wave --user nobody --scale 0.25 --jobs 1500`, on 4 mounts and 18 cores beside other benchmarks, gave 425,000 jobs an hour and a p99 of 1.05 s.
With `--sealed`, directly afterwards, it gave 513,000 and 0.76 s. The five further runs timed out, so this is no stable figure.
