# One TCP reset counted as damage

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** `verify` exited with 10 and advised deleting an intact snapshot. `restore` discarded its tree.
- **Cause.** The S3 library repeats a request only until its headers arrive, and `verifyRoot` counted every error.
- **Fix.** `retryingBackend` repeats whole requests, and continues a listing after its last key. Only an absent, unauthentic or wrongly
  sized object is damage. See [the design](../mirror-faults.md).
- **Cost.** A command waits for 15 minutes before it reports an outage that began after its start.
- **Test.** `TestMirrorCommandsSurviveOneFaultOfEachRequest`, `TestMirrorVerifyReportsNoDamageWhenReadsFail`,
  `TestRequestIsRepeatedOnlyAfterTransientErrors`, `TestFailedListingContinuesAfterItsLastKey`
