# Partly fixed: a page that is read during a cached write undoes it (threads-5)

- **Found by** an independent model that tested pools of workers.
- **Symptom:** workers each wrote a header to their own region and mapped it. 10 of 1,800 lost the header without an error.
- **Cause,** from a trace: the kernel unlocks an up-to-date page before it sends a cached write. The WRITE waited for a save, another
  `mmap` invalidated the page, and a READ restored the old bytes. The next writeback of that page undid the write.
- **Fix** (`openfile/cached_writes.go`): a read of pages includes the cached writes in progress. 0 of 3,000 workers then lost bytes
  silently. 11% still get the `EIO` of write-before-mapping. A fault is also inspected after its read, when the mapped copy is known.
- **Remains,** not traced: a READ can probably overtake a WRITE whose handler has not started. In four runs of 2 s, a loop missed 2 writes, and 36 before.
- **Tests:** `TestPageReadIncludesRunningCachedWrites`, and the expected failure `TestMappedWorkers/CachedWriteSurvivesAPageRead`.

## Release 0.6.0

Fixed by [one byte sequence per inode](../one-inode-one-byte-sequence.md).
The test is `TestMappedWorkers/CachedWriteSurvivesAPageRead`.
