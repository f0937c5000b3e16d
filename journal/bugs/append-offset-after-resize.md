# An appender's offset counted from an outdated size

- **Found by** the differential profile `Resizes`, which calls `SEEK_END` before it compares offsets.
- **Symptom.** After another writer had changed the size, `SEEK_CUR` after an append gave the old size plus the appended bytes.
  A `read` started there too. The content of the file was right.
- **Cause.** `generic_write_checks` takes the offset from the kernel's size before it sends the WRITE, whose reply has only a count.
- **Fix.** Each change on the mount gives the inodes of `O_WRONLY` appenders the size at which their next append will land, saved or not.
  An `O_RDWR` appender moves to its mount's saved extension, and to a saved resize if it has not read the file.
- **Another mount's save.** An appender now keeps a [reader lease](../reader-leases.md), and the leader announces every commit to the holders, not
  only an extension. The save returns after their kernels have the size. A write-only appender's size also counts its unsaved appends. An `O_RDWR`
  appender without unsaved bytes moves to an extension, and to any version if it has read nothing.
  **Costs:** one read at an open whose lookup has brought no lease, as after a create. A save waits for the other mounts that have the file open.
  An appender's lease must not save its bytes as a reader's does, or each save elsewhere would split its lines.
- **Rejected.** Saving every change at once while an appender is open would publish half of a rewrite, and cost `job > log 2>> log` a commit per write.
- **Test.** `TestAppendOffsetAfterAResize`. Its case `AppendOffsetCountsFromTheOldSize` is an expected failure for part B below.

## Proof of impossibility

In Linux 6.12, `fuse_direct_write_iter`, and `fuse_cache_write_iter` without a writeback cache, send no request before `generic_write_checks`.
Its `generic_write_checks_count` sets `ki_pos` to the cached `i_size`. `fuse_send_write` takes only a count from the reply, and rejects one above
the request's. `fuse_file_llseek` serves `SEEK_CUR` without a request. So the offset is fixed before the mount learns of the call, and the mount
can neither correct it nor fail its query. It is right only if `i_size` is right beforehand. Three cases remain.

**A. Another mount's change.** Let two mounts with the current size n each append k bytes at the same instant. Both offsets become n + k, although
one append ends at n + 2k. No lease or earlier notification helps, because neither mount knew of a call before both kernels had read the size. A size
query before the write has the same race. The only possible error is to fail one of the writes, which breaks the promise that concurrent appends all succeed.

The same holds for a mount that has no lease because it is paused or cut off, or because its shard is overloaded or has just changed its leader
([copy-without-lease](copy-without-lease.md)). And only its save fixes where an append lands: another mount's save until then moves it, after `ftell` has returned.

**B. An `O_RDWR` appender, beside its mount's unsaved change of size, beside a saved truncation or rewrite of bytes that it has read, or with
unsaved appends that another mount's save has overtaken.** Its version has n bytes, and its next append would land at m. Its next call may be that append, or a `sendfile` or page fault, and the mount cannot know which.

1. For the append, `i_size` must be m.
2. `filemap_splice_read` and `filemap_fault` compare with `i_size` before any request, and `mmap` sends none. With m < n they end the version
   early or raise `SIGBUS`. With m > n they show the zeros of a cached last page; without that page, the short READ makes `fuse_read_update_size`
   set `i_size` to n again, and an append can follow at once.
3. So with m they are right only if the descriptor moves to the other open's bytes. If those are unsaved, they may be half of a rewrite. If it has
   read its version, the move mixes two. Both break the promise of whole versions, which an offset does not.
4. Failing the append would lose the output of every `"a+"` log after a rotation.

**C. A change on the same mount that runs concurrently with the append.** The race of A applies to any two kernel inodes. A writer without `O_APPEND` needs
its own, because its working copy has another size. Two appenders could share one, but its `i_rwsem` is held throughout a write, and `inode_lock`
is not killable. An append that waits out an outage would then block another job's append beyond a `SIGKILL`, which breaks the promise that a killed
process exits by its deadline. A shared directory makes that trade.

A second model checked these parts against Linux 6.12. A holds for concurrent appends and for a paused or disconnected mount. It did not
cover a save that has returned before the append on connected mounts, which has since been fixed. B holds through page faults; with
`FOPEN_DIRECT_IO`, `sendfile` does send a READ. B and C show that a right offset would break another promise, not that no reply exists.

The later additions: Checked against Linux's source by a second model. Part B's new cases have the same two sizes for one `i_size`. Part A's holds for a paused mount, which can send
no notification. A mount without a lease could only fail the append, which breaks the promise that concurrent appends succeed.
