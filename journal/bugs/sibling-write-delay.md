# A write waited for the eviction of its own locked page (sibling-write-delay)

- **Found by** CI: `TestOpensThatPrecedeAMapping/ConcurrentCallsOnThreeInodesSeeEarlierOnes` exceeded its timeout of 60 s once. Eight passing
  runs on a loaded machine took 7 to 44 s, so the stalls of 1 s that were known as harmless added up.
- **Cause.** A partial write keeps an absent page locked until its reply. The tracker still listed that page as read since an eviction, so the write
  evicted it, and only `repairTimeout` ended that wait. Of 15 logged stalls, 13 were on the write's own inode. The tracker cannot tell whether
  an eviction that overlaps a READ has dropped that READ's page, and two siblings often evict the same page at once.
- **Fix,** in three parts:
  - A thread sends no READ between its copy into the last page and its WRITE. If it has sent the page's last READ, no repair is needed.
  - The end of any eviction ends the wait for its pages, as a READ did already.
  - Siblings evict one range one at a time, and not at all if it is no longer cached.

| Stalls per run of 255 rounds | Before | First two parts | All three |
| --- | --: | --: | --: |
| Three opens, one process each (the test) | 3.8 (4 runs) | 0 (40 runs) | 0 (1,500 runs) |
| Three opens, two processes each | 18 (4 runs) | 10 (80 runs) | 2.7 (500 runs), and 4.8 with a trace (900 runs) |

The machine's load varied between 250 and 1,200, so the second row is only a rough comparison.

- **Tests.** That test, unchanged; `TestWriteMissesNoPageThatItsOwnThreadHasReadLast`; `TestEvictionEndsAWatchUnlessThePageWasReadMeanwhile`.
- **Failed attempt.** Serializing the write's own repair too gave 1 stall per run, but lost stores. A repair that outlives its write waits for
  the kernel's lock of the inode. The next write holds that lock, and timed out behind the repair although its page was readable.
- **Rejected by reading.** `mincore` reports a page as absent until the thread of a synchronous READ has woken, so it would end the wait too early.
  `FUSE_NOTIFY_RETRIEVE` stops at the file's size, and says nothing about a sibling's page.
- **Open.** Several processes that use one open, beside other opens, still stall.
