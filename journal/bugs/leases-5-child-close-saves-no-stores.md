# A child's `close` does not save its stores (leases-5)

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** with a later mapping on the mount, that `close` returned 0 and saved nothing. After the fix of refused-writeback-errno it also
  hid a quota's refusal.
- **Cause:** the kernel wrote the pages back through the later handle, so the child seemed unrelated to its own.
- **Failed attempt, undone:** unsaved stores counted for every handle of the working copy that may have a mapping. The `close` of any child
  then published other processes' unfinished stores (regions-3).
- **Partial fix:** that rule applies only to a working copy that has failed, so the `close` reports the refusal.
- **Tests:** `TestRefusedWritesBesideMappings/ChildCloseReportsDroppedStores`, and the expected failure
  `TestMappedWorkers/ChildCloseSavesItsStores`.

## Proof of impossibility

Let a parent and its forked child both have a page in their mappings, and let the child close its descriptor. In one run the child has
stored to that page, so its `close` should save. In the other the parent has, as the first half of a rewrite, so it must not.

In `fs/fuse/file.c` of Linux 6.12, `fuse_page_mkwrite` sends no request. `fuse_flush` calls `write_inode_now`, which writes back the
dirty pages of all processes, and then sends FLUSH. Both runs therefore send the same WRITE and the same FLUSH. An error would likewise
fail the `close` in every forked child of a program with a dirty mapping. No store is lost: the opener's `close` saves it.

A second model checked the proof against `fs/fuse` of Linux 6.12, and a third against `mm`. The proof had omitted the page tables,
which do differ between the runs, but it holds:

- `folio_clear_dirty_for_io` calls `folio_mkclean`, which clears the dirty bit in every process before the WRITE is sent.
- `smaps` counts a page as dirty if its folio is, whoever has stored to it.
- `pagemap` reports all pages of a new mapping as soft-dirty (`VM_SOFTDIRTY`), unless someone writes to `clear_refs` between the `mmap` and
  the store. If the page is cached, the mount gets no request in that interval.
