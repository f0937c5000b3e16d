# A cached write that extends a mapped file is saved as zeros (open)

- **Found by** an independent model that tested the fix of threads-5. It predates that fix.
- **Symptom.** Beside stores, lock calls and `sendfile`, about 21,000 of 25 million written bytes were saved as zeros within 4 s.
  Repeated `mmap` calls also trigger it, and can undo a store to the last byte of a write that ends at a page boundary.
- **Cause,** from the code. Those calls invalidate the clean page. `CaptureCachedWrites` clips a running write to the length of the short READ
  that follows. That READ can also overtake the WRITE, as in threads-5.
- **Failed attempt.** Without the clipping, one run still saved 4,450 zeros instead of 20,624, and lost a store. That change was not kept.
- **Test.** `TestShortPageReadIncludesARunningExtension`, an expected failure, shows the clipping.

## Release 0.6.0

Fixed by [one byte sequence per inode](../one-inode-one-byte-sequence.md).
The test is `TestWritesToAMappedFile/ExtensionBesideLocksAndOpensHasNoZeros`.
