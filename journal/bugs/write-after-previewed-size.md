# A write lowers the size that `fstat` has shown (write-after-previewed-size)

- **Found by** a model's fuzzer of workers that map one file.
- **Symptom:** one open has sized a new file, unsaved. Another sees that size in `fstat`, omits its own `ftruncate` and writes a header. Its
  size is then the header's, so Python's `mmap` refuses the length. It showed in 29 of 60 random orders.
- **Cause:** `fstat` of an unused descriptor shows the unsaved extension, but its first write goes to a copy of the saved version.
- **Fix:** none was tried.
- **Test:** the expected failure `TestMappedWorkers/WriteAfterAPreviewedSize`.

## Release 0.6.0

Fixed by [one byte sequence per inode](../one-inode-one-byte-sequence.md).
The test is `TestMappedWorkers/WriteAfterAPreviewedSize`.
