# An ended upload kept the key of an erased object (snapshots-14, reports-6)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** after a complete erasure, the upload's description still had the key and the user metadata.
- **Cause:** it stays for a day, to answer repeated requests.
- **Fix:** at the upload's end, a hash of the key replaces both.
- **Cost:** one more change per multipart upload.
- **Test:** `TestEndedUploadKeepsNoKey`.
