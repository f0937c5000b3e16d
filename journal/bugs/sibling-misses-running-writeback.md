# A sibling inode missed a store whose writeback was in flight

- **Found by** `TestOpensThatPrecedeAMapping/ConcurrentCallsOnThreeInodesSeeEarlierOnes`, in 1 of 11 runs in guests, on Linux 6.12.
- **Symptom.** Directly after an `msync`, workers read counters that were one store old.
- **Cause.** Before Linux 6.16, an eviction does not wait for a writeback that `msync` has begun. A write through a sibling recorded that the page
  had outdated bytes, but only until that eviction. The late writeback then counted them as stores, and undid the write.
  `MsyncUndoesNoWriteOfAnotherInode` lost 115 to 162 of 500 writes on 6.12. The tracker now keeps those bytes until the page's drain or next READ.
- **First guess.** A sibling's READ skipped the wait for that writeback after other evictions. That gap was real, but a worker also missed its own write.
- **First fix, which added an `EIO`.** Evicted pages stayed marked as cached. `acquirePages` then timed out in 1 of 32 runs.
- **Cause of that timeout.** Stacks at the timeout, on 6.12 and on Linux 7.3 with the same code path forced, showed no cycle. The eviction or its
  child was waiting for a page lock that a third process held for a request. The probable cause is starvation: a partial write keeps an absent
  page locked, and it repaired pages that only counted as cached, which costs `repairTimeout`. Linux lets a waiter lose a page lock five times.
- **Fix.** The tracker has a second set, of evicted pages that are not drained yet. Only `releasePages` uses it, so writes repair no absent page.
- **Silent gaps that were closed with it,** all found by reading:
  - A failure of `DrainPages` was only logged. It is now `EIO`.
  - Only an inode that was known to be mapped was drained. A mapping of pages that `read` has cached sends no request before its first
    writeback, so all siblings are now drained. On those kernels, siblings that only read the same pages pay a call of a child per eviction.
  - A write returned after `repairTimeout`, whoever delayed the eviction. That now needs a running write on that inode and no running
    read of its pages. Otherwise the write gives `EIO` after 5 s.
- **Failed attempt.** Ending the wait at the sibling's next READ (56a2cfeb) gave 6 failures in 30 runs, one with a stale read.
