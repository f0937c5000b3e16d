# An unrelated job's save discarded a writer's unsaved bytes

- **Found by** an independent model that tested the fixes of saves. No release had the bug.
- **Symptom:** the writer's later `fsync` and `close` returned 0 and committed nothing.
- **Cause:** the false hand-off of [saves-1](saves-1-unrelated-job-reads-unsaved-bytes.md) let the job's version supersede the working copy.
- **Fix and test:** those of saves-1.
