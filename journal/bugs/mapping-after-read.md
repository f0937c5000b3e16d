# A mapping uses a page that a read call has just cached

- **Found by** reading.
- **Symptom.** An `O_RDWR` open precedes another's mapping, in one process or after a hand-off. It calls `read` on a page to which the
  other has stored, and its own mapping uses that page within about 1 ms. The mapping shows the bytes that `read` has returned.
- **Cause.** A read call keeps its version, and leaves its page in the cache until the mount evicts it.
- **Stores are now an error.** An increment in that page undid the other's store silently. The mount now compares such a page with the
  mapped working copy, and refuses its writeback if they differ. `msync` or `close` then gives `EIO`
  (`TestOpensThatPrecedeAMapping/IncrementAfterAReadUndoesNoStore`). An equal page needs no error: a later store by the sibling first evicts it.
- **Loads remain.**

## Proof of impossibility

Take two runs that are equal up to the reply to the READ. In the first, the program only reads. It has read other pages before, so it must
get the old bytes, or it would mix two versions (`EarlierReaderKeepsItsVersionBesideStores`). In the second it then maps the page and loads from it.
The mount must give both the same reply, and then cannot act before that load. By the sources of Linux 6.1 and 6.12:

1. The open is buffered, because it may be mapped: `fuse_file_mmap` refuses `MAP_SHARED` with `FOPEN_DIRECT_IO` before Linux 6.6. The reply
   to OPEN fixes that flag. So the read goes through `filemap_read`, which copies only from a page that is up to date.
2. `fuse_readpages_end` and `fuse_do_readpage` mark the page as up to date in the inode's cache after any successful reply. No flag of the reply prevents that.
3. The rest of `filemap_read` sends no request. Nor does `fuse_file_mmap`. `filemap_map_pages` and `filemap_fault` map a page that is up to date without one.
4. The mount's only means is `fuse_reverse_inval_inode`. If it starts before the reply, `invalidate_inode_pages2_range` waits for the page's lock,
   and then races with the program, because a fault takes that lock too and `folio_unlock` does not hand it over. If it wins
   before `filemap_get_pages` has a reference to the page, the read sends another READ, and the argument repeats.

So the load can be neither corrected nor refused. Only the read can be refused, which would fail the first run, a correct program.

### From Linux 6.6

`FUSE_DIRECT_IO_ALLOW_MMAP` gives the reply to OPEN a second choice, with which a read caches nothing. That choice loses data in a third run, which is
equal to the other two up to the OPEN. One thread calls `pread` with the mapping as its buffer. Another calls `pwrite` on the same descriptor, for other bytes of that page.

5. `fuse_direct_io` takes a reference to the buffer's page in `fuse_get_user_pages`, and only later queues the READ. The thread can be preempted in between.
6. For the `pwrite`, `fuse_direct_io` itself calls `invalidate_inode_pages2_range` before it sends any request. That function ignores references, so the page leaves the cache and the mapping.
7. The reply to the READ is copied into the dropped page, and `pread` succeeds. `set_page_dirty_lock` in `fuse_release_user_pages` cannot write back a page without a file.
8. The mount sees a complete WRITE and then a READ, which names no buffer. A thread that writes and then reads into its heap sends the same requests, so the mount cannot refuse them.

Release 0.5.0 made that choice. On Linux 7.3 it lost 212 of 2,000 such reads. A buffered open and a local disk lost none, because they copy through the page table.

The third choice, `FOPEN_PASSTHROUGH` of Linux 6.9, sends the calls to a backing file. For a local file the mount sees no read or write, so it
can neither enforce a quota, a cap or a lost lock, nor fetch blocks on demand. A backing file on a FUSE mount has the first two choices again.

With both flags, reads and writes go to the mount, and `fuse_file_mmap` maps a backing inode that the reply to OPEN has fixed. Step 6 then drops no mapped page. But:

9. Two opens that share a backing inode share all stores. Two rewriters that use mappings would save a mix of their versions.
10. With separate backing inodes, two mappers must exchange their stores. A load through the second mapping needs the eviction of that page from the first, since only
    `invalidate_inode_pages2_range` unmaps it. That eviction replaces step 6 while a direct `pread` into the first mapping is at step 5, and steps 7 and 8 follow.

So each reply to OPEN gives some correct program a wrong result. The buffered one loses no data. A shared directory has no such page on any kernel.

**Checked** by a second model against `fuse_file_mmap` and `fuse_readpages_end` of both kernels, for steps 1 to 4.

Steps 5 to 8: Checked against Linux's source by a second model. They hold, by `fuse_direct_io`, `fuse_release_user_pages` and `invalidate_complete_folio2` of Linux 6.12.
Step 8 holds for a caller that the mount may not trace, since `/proc/PID/syscall` shows another's buffer.

That check found that the proof omitted direct I/O with passthrough. Steps 9 and 10 answer it, and hold too: the mount cannot see a reference that precedes its READ.
