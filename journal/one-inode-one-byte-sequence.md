# One kernel inode has one byte sequence

## Problem

In 0.5.0 all read-write opens of a file shared one kernel inode, so that any of them could be mapped, but each had its own working
copy. The inode has one page cache and one size, so 22 known bugs were cases of one open seeing another's. A stress test saved 2,095
NUL bytes in 14,000 writes. Linux before 6.6 took a second code path, on which half of all runs of common NumPy idioms failed.

## Options

The reply to OPEN fixes the inode and its caching, and `mmap` sends no request. Two rewriters, which must not share bytes, begin
exactly like two mappers, which must. Each design ran 14 common idioms of NumPy, joblib, Astropy, LMDB and SQLite, and five in which
a second open precedes the first mapping.

| Design | Whole-version matrix | Common idioms | The other five |
| --- | --- | --- | --- |
| 0.5.0, from Linux 6.6 | 18 of 18 | 7 errors in 280 runs | All right |
| Always share the inode and the copy | 1 of 18 | All right | All right |
| Always a separate buffered inode | | All right | Two silently wrong, one error |
| Join a mapped inode, else direct I/O | 18 of 18 | 3 errors in 280 runs | Five errors |
| **That, with sibling inodes for related opens** | 18 of 18 | No error in 490 runs | Three right, two `ENODEV` |

The two that fail are independent processes that all open, meet at a barrier, and then map. They need a shared directory.

## Sibling inodes

A temporary file's holder and `numpy.memmap` of its name need two buffered inodes. The first attempt raised `SIGBUS` at the second
inode's page fault, and missed pages that `read` had cached. Now a page is cached in at most one sibling, so every access to another's
stores sends a READ, at which a clean open takes the mapped copy. That also made three of the five idioms work.

- Siblings for all opens were rejected without a trial: Fortran opens its inputs read-write, and 64 ranks would evict each other's pages.
- Joining at a `read` call would need no `/proc`, but it mixes two versions for a reader. Such pages are evicted after 1 ms instead
  ([mapping-after-read](bugs/mapping-after-read.md)).
- Evicting them before the reply does not work: the reader would find its page missing and ask again.
- At first a write evicted its siblings' pages up to the end of the file. With three busy siblings that deadlocked with their READ
  requests, and writes returned before they were visible. It now evicts only the cached pages that it has changed.
- A new working copy at first counted as a continuation of every older version, so an old mapping joined it. The contract suite found that.
- Evictions exceeded 5 s in 10 of 36 runs of `TestOpensThatPrecedeAMapping/ConcurrentCallsOnThreeInodesSeeEarlierOnes`
  (sibling-eviction-timeout). `DrainPages` was a wrong guess. A partial write keeps a page locked if it is not up to date, and the tracker
  can still list that page, so a sibling's READ waited for its eviction. The WRITE in turn waited, without a timeout, to evict the page
  that this READ had locked. A write now leaves a sibling's other stale pages to a goroutine, and stops waiting for a repair once a READ
  shows that the page was dropped. A write that raises a sibling's size still synchronizes it, so by reading it can form the same cycle.
- A write can wait for 1 s for the eviction of the page that it has locked itself: [sibling-write-delay](bugs/sibling-write-delay.md).

## The wait for a mapping

The first wait ended after 1 s, or after 50 ms in which the opener did not run. Its rare errors were never captured. By reading, it had
four gaps, and the errors did not recur once they were closed:

- Time in which the opener waited for a CPU or for the mount counted. Now only its sleep, CPU time and requests do.
- An opener that waited for a disk, or for a request on another file, looked idle.
- One limit of 3 s covered the waits for several successive openers.
- A mapping that appeared between an open's two attempts left it with direct I/O. It now becomes a sibling.

If `/proc/PID/maps` is unreadable, a child process drops the unused pages and asks `pagemap` whether another process has mapped one of
the rest. Residency alone would count pages in a pipe. A mapping that has touched no page leaves no trace in the kernel's cache, so
there it counts from its first access, as all mappings did in 0.5.0 ([unobserved-mapping](bugs/unobserved-mapping.md)).

## Buffered writes

`fuse_fill_write_pages` unlocks a page before its WRITE is sent, so an eviction needs the kernel's lock of the inode. That costs a call
of a child process, and two requests can deadlock on it, so it has a timeout. After any eviction without the lock, the next write evicts
the pages that were read meanwhile. That repair made the lock unnecessary for SQLite, whose files have no stores and no partial page.
It cannot replace the lock elsewhere: it must ignore stores to the written bytes, and a reader can keep an evicted last page.

With the lock at every unlock, SQLite's commits took up to 60% longer than in 0.5.0. In three alternating runs on a machine with a load of 75:

| | 0.5.0 | Now |
| --- | --- | --- |
| SQLite commit, rollback journal | 35 to 41 ms | 32 to 39 ms |
| SQLite commit, WAL | 15 to 18 ms | 14 to 18 ms |
| Write of 100 bytes, `O_RDWR` | 27 to 35 µs | 35 to 43 µs |
| The same with `O_WRONLY`, which is still direct | 29 to 34 µs | 31 to 48 µs |
| Four threads read the same 32 MiB through their own `O_RDWR` opens: 4 KiB in order | 0.6 to 0.7 s | 0.2 to 0.3 s |
| 1 MiB in order, four times | 0.1 to 0.2 s | 0.3 to 0.6 s |
| 5,000 random pages | 0.4 to 0.5 s | 1.0 to 1.1 s |

The last two rows are the cost of siblings, which evict each other.

## Conflicts

A partial save that would undo another open's save now fails if either has mapped the file. A rewriter that calls `msync` halfway,
after another writer's save, gets that error too, because it sends the same requests.
