# A second `ftruncate` to the same size kept earlier appends

- **Found by** an independent model that tested the fixes of concurrent writers.
- **Symptom:** the save added the records that were appended between two unsaved truncations. No release had this bug.
- **Cause:** the fix of [saves-6](saves-6-append-after-truncation-to-header.md) noticed only truncations that shrank the private copy.
- **Fix:** every truncation sets the version from which appends are copied.
- **Test:** `TestWriterOrder/SecondTruncationRemovesEarlierAppend`.
