# Partly fixed: `pread` misses a store through the same open's mapping

- **Found by** a fuzzer of disjoint writers, during work on saves-12. Also in 0.4.0.
- **Symptom:** two `O_RDWR` opens each write and call `fsync`, and the later one maps the file and reads it. The earlier one then maps it, stores and calls `fsync`. The store is saved, but its own `pread` returns the old byte.
- **Cause:** the earlier open had used a version older than the mapped one, so it kept its private working copy, which serves `pread`.
- **Wrong guess:** that its mapping causes no request. `fuse_file_mmap` drops all pages for a handle with direct I/O, so its first access sends a READ.
- **Failed attempt, undone:** the handle joined the mapped copy at its first fault or writeback. An independent model that tested it mixed two rewriters, one of which only read its mapping, and showed a reader two versions (stores-1).
- **Why the open cannot move:** a fault's READ does not say whether a load or a store caused it, and a writeback does not say which mapping stored. An open that only loads must keep its version. See also [write-before-mapping](write-before-mapping.md).
- **Fix:** after a fault in a writable shared mapping of such an open, its read gives `ESTALE` if a writeback has other bytes for that range. The cost is the same error for an open that only loads.
- **Remains:** if another mapping reads each page first, the open causes no request, and its read returns the old bytes. So does a read of its own unsaved write that a store has overwritten, whose save then fails. The README lists both under write-before-mapping.
- **Tests:** `TestMappedMerges/PreadThatWouldMissOwnStoreFails` and `TestOwnMapping/RewriterWithAMappingKeepsItsVersion`.
