# A preempted reader copied the padding of an evicted page

- **Found by** a loop like that of `TestWritesToAMappedFile/ExtensionBesideLocksAndOpensHasNoZeros`, in a guest with `preempt=full`: 5 wrong
  reads in 7,000 writes. On a kernel without preemption, priorities, pinning and pauses of the mount showed none in 600,000.
- **Symptom.** `sendfile` from an `O_RDWR` descriptor returned zeros beyond an earlier size of a growing file.
- **Cause.** An unlock wrote back the mapped pages by evicting them. `filemap_splice_read` and `filemap_read` take a page before they load the
  size. A reader that was preempted between those steps kept the evicted page, while later writes filled its replacement and raised the size.
- **Fix.** While the last page has padding, a child's `fsync` writes the pages back and evicts none. The same loop then had no wrong read
  in 41,000 writes on 6.1 and 6.12, and ran two to three times as fast. All guests now use `preempt=full`.
- **Seeks.** `SEEK_HOLE` and `SEEK_DATA` hold the inode's lock, which that `fsync` needs. They evict the other pages, and report a cached
  last page with padding as data, which POSIX allows (`TestOwnMapping/SeekKeepsAPaddedLastPage`). An earlier proof called this impossible.
- **Remains.** The last page is still evicted if it is stale.

## Proof of impossibility

It concerns a mapped last page that must be evicted.

1. A page becomes stale when another kernel inode or mount changes its bytes. A mapped one can have stores at any instant, so
   `FUSE_NOTIFY_STORE` would race with them, and only `invalidate_inode_pages2_range` unmaps it.
2. That function ignores references. A reader between `filemap_get_pages` and `i_size_read` has one, has sent no request, and is runnable, so
   `/proc` does not show its call.
3. The mount has no way to write to the evicted page, or to learn when its last reference ends. It could only refuse every later extension.

**Checked** by a second model against `invalidate_inode_pages2_range` of Linux 6.12. The proof holds for a mapped page, and extends to the other
pages of a buffered `O_RDWR` inode. `POSIX_FADV_DONTNEED` evicts such a page only without references, which would make the case rarer. But it fails
alike for a preempted reader and for a page that waits in a pipe indefinitely. Step 1 then applies, because a mapping of a cached page needs no request.
