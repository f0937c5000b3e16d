# Concurrent calls in a shared directory (pipelines-1, 2 and 4)

An independent model found the first three. The differential test for them found the fourth, and the fifth was found by reading. All cases are in
`TestConcurrencyInASharedDirectory`, which also compares concurrent truncations, copies, holes and mappings with a local directory. No format changes.

## A read beside a truncation returned NUL bytes (pipelines-2)

- **Cause.** The working copy is shortened before the kernel lowers its size. The kernel ignores a short READ during a SETATTR or after a notification, and returns its padding.
- **Fix.** That reply waits until the kernel has the lower size (`pending_truncation.go`), for sibling inodes too.
- **Cost.** One call of the helper process at another thread's first short READ after a truncation.
- **Rejected.** Lowering the size first: the kernel discards every size during a SETATTR. Serving the old bytes: the mount cannot tell when to stop. An error: it reaches the program.

## A truncation beside a read stalled for 20 s (pipelines-1)

- **Cause.** The read's GETATTR held `contentMu` while it repeated a size that the kernel discarded until the SETATTR had ended, which needed `contentMu`.
- **Fix.** No caller holds that mutex between attempts. `applyContentChange` had the same loop.

## `copy_file_range` undid a neighbour's stores (pipelines-4)

- **Cause.** The copy bypassed the page cache. The kernel then drops the whole pages of the range, and a writeback could replace the copied bytes.
- **Fix.** The mount lets the kernel copy through its cache if the destination may be mapped and the range has a page with existing bytes.
- **Cost.** Such a copy moves data. A copy to a new or truncated file still shares blocks.

## A neighbour's writeback undid a hole punch

- **Cause.** The kernel zeroes the range in its pages only after the reply, so a writeback in between restored the old bytes. The differential test failed in 8 of 25 runs.
- **Fix.** The punch is treated like a sibling's write: writebacks omit its bytes until their pages are evicted.

## A writeback undid a truncation

- **Cause.** The kernel cuts a writeback at its own size, which is still the old one during an `open` with `O_TRUNC`, and in a sibling inode. The file grew back.
- **Fix.** While a truncation is pending, the mount cuts the writeback.
- **Siblings had three more faults.** `ftruncate` returned before their pages were evicted, so they still read the removed bytes. A later extension let their writeback restore
  those bytes. And the truncation of a dirty working copy did not mark their pages at all, because its recorded size was already the new one. The removed range is now repaired like a write.
  `TestTruncationDropsTheStoresOfASibling` has these cases.
- **Open, by reading.** `O_TRUNC` does not hold the lock of the inode. If another process extends the file before that `open` returns, such a writeback can still fill the hole before its bytes.
