# A parent of 70 workers got `EIO` from `close`

- **Found by** an independent model that tested the fixes of concurrent writers.
- **Symptom:** the parent lost its header, although each worker had received its range by a hand-off. No release had this bug.
- **Cause:** above 64 saves the records are united, and the fix of [saves-9](saves-9-hand-off-mixes-rewriters.md) then refused to merge.
- **Fix:** that fix is deleted.
- **Cost:** saves-9 is open again.
- **Test:** `TestWriterOrder/ManyWorkersMergeWithParent`.
