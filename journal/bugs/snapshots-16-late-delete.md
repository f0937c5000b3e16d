# A delayed DELETE removed a block of the next push

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** Both commands exited with 0, and the snapshot lacked a block. It was also found as review-7.
- **Cause.** The lock ended while the outcome of a request was unknown.
- **Fix.** A deletion finishes its requests in progress when it is cancelled. After an unanswered one, or a kill, the target gets a record
  with a deadline, and a push waits for that before it sends a snapshot. See [the design](../mirror-faults.md).
- **Cost.** Such a push to S3 waits for up to 20 minutes.
- **Test.** `TestMirrorPushWaitsForDeletionWithUnknownOutcome`,
  `TestMirrorPushWaitsForRequestsOfKilledDeletion`
