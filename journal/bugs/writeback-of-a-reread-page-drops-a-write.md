# The writeback of a page that was read again dropped a write

- **Found by** a variant of `ConcurrentCallsOnThreeInodesSeeEarlierOnes` with two processes on each of three opens, during the work on
  [sibling-write-delay](sibling-write-delay.md).
- **Symptom.** `pwrite` succeeded, and its byte never appeared: 14 of 80 runs on a loaded machine.
- **Cause.** A WRITE omits the bytes that a later writeback has delivered, unless the page was read again after the write's copy. An eviction
  deleted that record. So if the page was evicted, read, stored to and evicted again before the mount applied the WRITE, a writeback without
  the write's byte counted as its delivery.
- **Fix.** The record lasts until the next write, or an eviction under the kernel's lock of the inode. The writeback of such a page delivers only the
  bytes that it has changed. Before Linux 6.16 that writeback can also outlast the eviction, and follow the WRITE. It now ignores the write's bytes, as
  a sibling's does. That part was found by reading.
- **Test.** `TestWritebackOfARereadPageDeliversOnlyItsStores`. The variant lost no `pwrite` in 3,900 runs. It is not in the suite, because it still stalls.

## A store after a write that changed nothing

- **Symptom.** With that fix, 5 of 3,900 runs still lost a store through a mapping. Four of them had a trace of all requests and evictions.
- **Cause.** In all four, a writeback had delivered a write's byte and `msync` had saved it, before the mount applied the WRITE. That left the working copy
  clean, so `editedRanges` was not reset. The next write then marked that byte as outdated too, and the writeback of a store to it was ignored.
- **Wrong guesses.** A timeout of the repair, an early reply to a writeback, and a page that two siblings cache at once. Reading did not find it.
- **Fix.** Each edit resets the ranges.
- **Test.** `TestWriteThatChangedNothingIsNoPartOfTheNextEdit`. Then 2,500 runs, 40 at a time, lost nothing. Four of them got the `EIO` of
  [sibling-write-delay](sibling-write-delay.md), all within one second, as four of 160 earlier runs had. A stall of the whole machine or mount is likely, and was not examined.
