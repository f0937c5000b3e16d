# An upload could not be aborted at the quota (gateways-3)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `AbortMultipartUpload` gave `QuotaExceeded`, so the parts could not be freed.
- **Cause:** its claim was a new file with an extended attribute.
- **Fix:** the claim is a hard link of the upload's description.
- **Cost:** none.
- **Test:** `TestAbortNeedsNoQuota`.
