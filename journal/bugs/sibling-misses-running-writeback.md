# A sibling inode missed a store whose writeback was in flight

- **Found by** `TestOpensThatPrecedeAMapping/ConcurrentCallsOnThreeInodesSeeEarlierOnes`, in 1 of 11 runs in guests, on Linux 6.12.
- **Symptom.** Directly after an `msync`, workers read counters that were one store old.
- **Suspected cause.** Before Linux 6.16, an eviction does not wait for a writeback that `msync` has begun. `releasePages` waits for it,
  but other evictions also marked the page as uncached, so a sibling's READ skipped that wait.
- **Insufficient fix.** On those kernels, only `releasePages` marks the mapped pages of a sibling as uncached.
- **Still open.** The case then passed 30 of 30 runs alone, but then failed on 6.12 with an untraced `EIO`. Both failures came from
  the whole test, so reproduce it that way. `test/kernel-tests.txt` omits the case until it is fixed.
