# The `close` of a disjoint writer gave `EIO` in a metadata outage

- **Found by** an independent model that tested storage.
- **Symptom:** its range was never saved.
- **Cause:** the merge needs a hold on the other writer's version, which was not retried.
- **Fix:** the merge repeats until the cluster is back.
- **Cost:** none.
- **Test:** `TestCallsOnOpenFilesOutlastAMetadataOutage`.
