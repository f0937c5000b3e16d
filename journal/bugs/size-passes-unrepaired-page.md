# The kernel's size passed the padding of a page that a write had yet to evict

- **Found by** a stress run of the steps of `TestWritesToAMappedFile/ExtensionBesideLocksAndOpensHasNoZeros`, twice in 80,000 writes.
- **Symptom.** `read` and `sendfile` returned zeros for the bytes of a buffered write that had not returned yet. The saved file was right.
- **Cause.** A cached last page can lack a running extension: in a sibling inode, or in the writer's own after an eviction without the inode's lock.
  The write evicts it before it returns. But an open, a `stat` or a read at the end gave the kernel the new size earlier.
- **Fix.** The watch of that eviction limits every size that the kernel gets to the previous one. `RunningExtensionShowsNoPadding` failed 4 of 4 runs
  before, and passed 24 of 24. It has the sibling's case. The writer's own was too rare to confirm the fix.
- **Wrong guess.** That a writeback zeroes the page beyond the size. 65,000 writes beside `sync_file_range` and stores showed no zeros on Linux 7.3.
