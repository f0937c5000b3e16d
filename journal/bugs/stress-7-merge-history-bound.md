# Disjoint writers lost each other's data below the documented limits

- **Found by** an independent model that tested the limits under load.
- **Symptom:** the close of an idle header writer took a file from 24,000 records to 0, with no error.
- **Cause:** the history kept a whole footprint per save, and silently forgot old saves beyond 2^20 ranges or 4,096 saves. A writer with over 65,536 ranges counted as one range.
- **Fix:** saves between which no working copy has its base are united, so the number of missed saves has no limit. A footprint keeps 2^21 ranges. Beyond that, a save that may be disjoint fails with `EIO`.
- **Cost:** up to 32 MiB for the ranges of one scattered writer, instead of 1 MiB.
- **Test:** `TestIdleWriterMergesWithScatteredSaves` in `test/goapi`, and `TestRow3StateIsBounded`.
