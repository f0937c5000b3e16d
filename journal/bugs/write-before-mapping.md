# Partly fixed: an open that writes before it maps the file loses its stores (write-before-mapping)

- **Found by** the model that fixed pread-after-own-store, as the same mistake for an open with unsaved changes.
- **Symptom:** eight workers each wrote a header, mapped the file and stored one row. Every `close` succeeded, and the file had no row.
  A worker's mapping also missed its own header.
- **Cause:** a handle with unsaved changes kept its private working copy, while its stores went to the mapped one. The two overlapped, so
  the save of the private copy replaced the other.
- **Failed attempt, undone:** the handle's first page fault moved its changes to the mapped copy. That still lost the rows in 5 of 20
  runs, because another mapping can read the page first. With a join at the save too, if the mapped copy had the same bytes, it lost them
  in 0 of 120. But an independent model that tested it found that a moved truncation erased later stores (stores-5), that a load put
  unsaved bytes into another writer's save, and that a quota's refusal of the moved bytes failed that save (stores-6). A store of a
  byte's earlier value was still lost (stores-7).
- **Second attempt, not shipped:** only changes without a conflict or a truncation moved, after a reservation, and only if `/proc` showed
  a writable mapping. The first two passed. But a writable mapping proves no store, so a rewriter that only loads would still mix with a later one.
- **Fix** (`openfile/missed_stores.go`): only the save changes. A private copy records the pages that were written back on its view. If
  all its overlap with the missed saves has identical bytes, it merges. Otherwise it fails with `EIO` if it would undo those pages and its
  handle has had a writable shared mapping. With one header, 60 of 60 runs lost rows before, and 0 of 60 after.
- **Why an error:** the byte is 0, the open writes 1, and its page still shows 0. A store of 0 and a store elsewhere in that page
  cause the same value in the writeback, but need different results.
- **Failed variant:** the merge only with evidence of a mapping. Workers that call `munmap` and then `fsync` lost rows in 81 of 120 runs.
- **Refusing the `mmap` is impossible:** `fuse_file_mmap` sends no request, and tests only flags from the open.
- **Cost:** an open whose writable mapping only loads gets that `EIO` too, where its save used to win. A save that needs the comparison
  reads the overlap, so it waits in a storage outage.
- **Remains:** the mapping misses the open's unsaved writes. And the save still replaces the stores if the mapping has left no evidence:
  another open maps the file after it and reads its pages first, and it ends before the save. Those requests are an independent writer's.
- **Also remains** (leases-6, forks-7): the evidence is missed after `mprotect`, or if another open of the same process has read
  pages, and has no mapping. `copy_file_range` misses the stores without an error, and they undo a later `ftruncate`.
  `TestMappedWorkers/StoresWithoutEvidence` is the expected failure.
- **Second fix:** workers that call `fsync` between the header and `mmap` lost rows. A trace showed that a header saved before any
  writeback counted as an independent writer's, so later opens got other pages. The mapped copy now moves to a version with exactly its
  bytes. Eight concurrent workers lost rows in 24 of 93 runs before both fixes, and in 0 of 401 after. The test is
  `TestMappedWorkers/SavedHeaderKeepsLaterOpensCoherent`. Above 16 MiB the comparison needs a version that derives from the mapped one.
  [leases-1](leases-1-identical-header-mixes-writers.md) narrowed the merge.
- **Tests:** in `TestOwnMapping`, `WorkersWithOneHeaderKeepTheirStores`, `SaveThatWouldUndoOwnStoreFails`,
  `WriteBeforeAMappingWithoutRequests`, and the expected failure `MappingShowsOwnEarlierWrite`. For the undone attempt, also
  `TestRefusedWritesBesideMappings/FaultAfterLargeWriteFailsNoSave`.

## Release 0.6.0

With [one byte sequence per inode](../one-inode-one-byte-sequence.md) a mapping shows the writes of its own open. If it would miss
the stores of another, `mmap` gives `ENODEV` or the access raises `SIGBUS`. The tests are in `TestOwnMapping`.
