# Identical saves join independent writers (regions-2)

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** two `O_RDWR` opens on one mount write the same header. One maps the file or is the source of `sendfile`, and the other calls
  `fsync`. Their later writes mix, as on a local disk, instead of giving one whole version.
- **Cause:** `openfile/redundant_save.go` moves a copy to the version that has its bytes, so both opens share the mapped copy.
- **Why this regression stays:** up to that `fsync`, the requests are those of workers that go on to map their own regions. Without both
  moves, those silently lost 76 of 360 regions.
- **Also (headers-1):** that move can happen between two reads, which then mix versions. It also exposes the open to saves-12.
- **Test:** the expected failure `TestMappedWorkers/WritersStayIndependentAfterIdenticalSaves`.

## Release 0.6.0

With [one byte sequence per inode](../one-inode-one-byte-sequence.md) there is no redundant save. A partial save that overlaps
saved stores gives `EIO`. The test is `TestMappedWorkers/WriterWithTheSameHeaderUndoesNoStores`.
