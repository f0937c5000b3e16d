# A store to an open's own extension raises `SIGBUS` (regions-5)

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** workers each extend a file with `fallocate` or `ftruncate`, and map their region. 6 of 90 died at their first store, and none
  with an `fsync` before `mmap`.
- **Likely cause:** an extension is an unsaved change, so its copy stays private. The fault is beyond the end of the mapped copy.
- **Fix:** none was tried. A copy with only an extension could extend the mapped copy and join it.
- **Test:** the expected failure `TestMappedWorkers/WorkersMapTheirOwnExtensions`.

## Release 0.6.0

Fixed by [one byte sequence per inode](../one-inode-one-byte-sequence.md).
The test is `TestMappedWorkers/WorkersMapTheirOwnExtensions`.
