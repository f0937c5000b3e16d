# A sibling inode missed a store whose writeback was in flight

- **Found by** `TestOpensThatPrecedeAMapping/ConcurrentCallsOnThreeInodesSeeEarlierOnes`, in 1 of 11 runs in guests, on Linux 6.12.
- **Symptom.** Directly after an `msync`, workers read counters that were one store old.
- **Suspected cause.** Before Linux 6.16, an eviction does not wait for a writeback that `msync` has begun. `releasePages` waits for it,
  but other evictions also marked the page as uncached, so a sibling's READ skipped that wait.
- **Insufficient fix.** On those kernels, only `releasePages` marks the mapped pages of a sibling as uncached.
- **Still open.** The case then passed 30 of 30 runs alone, but then failed on 6.12 with an untraced `EIO`. Both failures came from
  the whole test, so reproduce it that way. `test/kernel-tests.txt` omits the case until it is fixed.
- **The `EIO` is the timeout of `acquirePages`.** It occurred in 1 of 32 runs of the whole test on 6.12, and no run missed a store. Two READ
  requests timed out within 3 ms of each other on the same page. That suggests a cycle of waits, which has not been traced.
- **Gaps found by reading, without a reproduction.**
  - `acquirePages` waits for a whole `releasePages`, even after a READ of that sibling has shown that the page is gone. The child of
    `DrainPages` then waits for the page lock of that READ. A `cachedpages.Watch` could end the wait, as it does in `repairPages`:
    `fuse_do_readpage` and `fuse_readahead` wait for a page's writeback before they send a READ.
  - `DrainPages` only logs a failure of its child, and `releasePages` then marks the pages as uncached. That must be an error.
