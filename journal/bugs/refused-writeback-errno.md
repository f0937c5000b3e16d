# `close` gives `EIO` instead of `EDQUOT` after a refused write beside a store

- **Found by** a model that removed the forced writeback from the test of [kills-6](kills-6-refused-rewrite-is-saved.md).
- **Symptom.** Three opens map a file. The second stores a byte, and the quota refuses its `write`. Its `close` gave `EIO` in 3 of 3 runs,
  although the manual promises the error of the write. The previous version stays intact.
- **Cause.** The mount fails the late writeback of the store. The kernel's `mapping_set_error` flags every error
  but `ENOSPC` as `EIO`. With `sync_file_range` before the `write`, `close` gives `EDQUOT`.
- **Fix.** The mount accepts and drops a writeback to a working copy that a quota has failed. `fuse_flush` then sends its FLUSH, which
  reports `EDQUOT`, as does every later save.
- **Test.** In `TestRefusedWritesBesideMappings`: `RefusedRewriteWithStoresSavesNothing`.
