# Mostly fixed: a copy stayed dirty after a redundant save (regions-1)

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** a writer's `fsync` added no version, because a mapping had saved the same header. After a `touch` or a further write, its
  `close` replaced later saves. It also hid a truncation from mappings.
- **Cause:** the fix of leases-1 left that copy dirty, on its old version.
- **Fix:** the copy becomes a clean one of the version that contains its writes. That widens regions-2.
- **Failed attempts:** without the omission of such saves, workers that write a header, call `fsync` and map their regions lost 70 of 360
  regions (77 before the fix of leases-1). Omitting only saves of a wholly identical version lost 80 of 480. With the fix they lost 0 of 480.
- **Remains:** the omitted save leaves the mtime unchanged, like the bytes.
- **Tests:** in `TestMappedWorkers`, `RedundantSaveIsNotRepeated`, and the expected failure `RedundantSaveSetsMtime`.

## Release 0.6.0

With [one byte sequence per inode](../one-inode-one-byte-sequence.md) there is no redundant save. A partial save that overlaps
saved stores gives `EIO`. The test is `TestMappedWorkers/WriterWithTheSameHeaderUndoesNoStores`.
