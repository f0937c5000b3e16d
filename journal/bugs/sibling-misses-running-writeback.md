# A sibling inode missed a store whose writeback was in flight

- **Found by** `TestOpensThatPrecedeAMapping/ConcurrentCallsOnThreeInodesSeeEarlierOnes`, in 1 of 11 runs in guests, on Linux 6.12.
- **Symptom.** Directly after an `msync`, workers read counters that were one store old.
- **Cause, by reading.** Before Linux 6.16, an eviction does not wait for a writeback that `msync` has begun. `releasePages` waits for it,
  but other evictions also marked the page as uncached, so a sibling's READ skipped that wait.
- **Fix.** On those kernels, only `releasePages` marks the mapped pages of a sibling as uncached.
- **Evidence.** 30 of 30 runs passed afterwards, half on 6.1. That does not exclude a second cause: no test forces the interleaving.
