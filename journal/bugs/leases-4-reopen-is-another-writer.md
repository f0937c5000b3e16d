# leases-4: an open of `/proc/self/fd/N` counted as another writer

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** a mapping that continued through such an open mixed with another writer. After a `sendfile`, the `close` of one of the two
  descriptors did not save the other's writes.
- **Cause:** the fixes of saves-12 and idle-close-publishes-rewrite took each handle for a writer.
- **Fix:** a reopened handle may own any earlier store, and neither side's close counts as idle.
- **Remains:** on a mapped file, the saved `write` calls of the closed descriptor stop counting, so the reopened one can still mix.
- **Tests:** in `TestMappedWorkers`, `ReopenContinuesItsWriter`, and the expected failure `ReopenKeepsEarlierWrites`.

## Release 0.6.0

Fixed by [one byte sequence per inode](../one-inode-one-byte-sequence.md).
The test is `TestMappedWorkers/ReopenKeepsEarlierWrites`.
