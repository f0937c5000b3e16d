# A paused gateway denied that an upload exists (gateways-21)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** a part got `NoSuchUpload` after the gateway's session had expired.
- **Cause:** the cluster had removed the part's temporary file, and any absence counted as the upload's.
- **Fix:** if the upload has its directory and no claim, the answer is `InternalError`, which clients repeat. Checking only the directory was wrong:
  an abort removes the entries first.
- **Cost:** none.
- **Test:** `TestPartWhoseTemporaryFileIsRemovedCanBeRepeated`.
