# A header update discarded a disjoint write

- **Found by** an independent model that tested the fixes of concurrent writers.
- **Symptom:** after a truncation, an append and `fsync`, the truncating open's next save undid another open's write to the appended bytes. No release had this bug.
- **Cause:** the fix of [saves-6](saves-6-append-after-truncation-to-header.md) recorded the copied appends as that writer's own ranges.
- **Fix:** they stay out of its footprint.
- **Test:** `TestWriterOrder/CopiedAppendsDoNotConflict`.
