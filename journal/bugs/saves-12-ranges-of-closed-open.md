# A mapping's `msync` undid a write to another page (partly fixed)

- **Found by** an independent model that tested the fixes of saves.
- **Symptom:** an `O_RDWR` open wrote page 1 and closed, and an `O_WRONLY` open did the same. An `msync` of page 0 restored the first write.
- **Cause:** the shared working copy kept the ranges of its closed opens, so the second write seemed to conflict.
- **Fix:** ranges are recorded per handle, and a mapped copy drops those of handles that have saved and closed (`openfile/range_owners.go`).
- **Rejected:** dropping all ranges when any open closes, which lets two rewriters that call `msync` mix.
- **Remains:** the closed open's stores to its own mapping still count, because a writeback does not say which mapping made them. The test has an expected failure for that.
- **Why no fix is possible:** let both mappings load page 1, and then either of them store to it. In `fs/fuse/file.c` of Linux 6.12, `fuse_page_mkwrite` sends no request, `fuse_vma_close` writes back the whole inode, and `__fuse_write_file_get` gives each WRITE the handle that mapped the file last. So the requests are the same for both. If the ended mapping stored, the writers are disjoint and should merge. If the surviving one did, as part of a rewrite, a merge mixes two versions, which the brief forbids. "The last save wins as a whole" is within the brief for both.
- **Failed attempt, undone:** saved stores were dropped when any `O_RDWR` open that could have made them closed, on the guess that the merges then equal the two writers in sequence. Disjoint workers lost nothing in 20 runs. But an independent model that tested it saved a mix in 10 of 10 (stores-2): the mapping stores to page 0, another writer saves pages 0 and 2, and the mapping saves page 1 and then page 2. Refusing that last save would miss the same overlap within a page. `TestWritersOfOneMount/MappedRewriteStaysWholeAfterAnotherOpenCloses` has the case.
- **How easily it shows:** unlocked writers of disjoint pages that alternate between stores and `O_WRONLY` opens lost updates in 6 of 6 files, and in 0 of 8 if none returned to a page of its ended mapping.
- **Prototype, not shipped:** a save fails with `EIO` if its only overlap with other writers is stores that an ended mapping may have made. No update was lost in 32 files, and 31 stopped on that error. In the other, `pread` returned old bytes after the same process's store and `fsync` (pread-after-own-store). It also fails a rewriter whose save wins today, because that sends the same requests.
- **Review** by another model, against Linux 6.12.124: the facts about the kernel hold, but the argument needs both opens to exist at the writeback. An open that came later cannot have made those stores.
- **Second fix:** saved stores leave the footprint once every `O_RDWR` open from before their writeback has been released (`listEndedStoreOwners`). The test is `TestWritersOfOneMount/LaterOpenOwnsNoStoresOfAnEndedMapping`. Two of the three losses that the fuzzer of disjoint writers had found in 11 seeds were of this kind. In all seven that it reduced afterwards, the surviving open preceded the store. That case stays open.

## Release 0.6.0

The prototype is now the rule: that save gives `EIO`. If the stores cover every page, the proof of mount-29 applies.
