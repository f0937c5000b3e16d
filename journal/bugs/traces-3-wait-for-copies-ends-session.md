# A save that waited for copies after its commit ended the mount's session

- **Found by** an independent model that checked records of clients' calls.
- **Symptom:** one of three storage nodes died during a slow commit. After 19 minutes the session expired, and all its locks were lost.
- **Cause:** the wait from the fix of ledger-1 kept the commit's epoch pin, as in [core-7](core-7-storage-outage-ends-session.md).
- **Fix:** the saved version takes the pin before that wait, so a hold replaces it.
- **Not examined:** by reading, the stamps after a fenced commit wait under the same pin.
- **Cost:** none.
- **Test:** `TestWaitForCopiesAfterACommitDoesNotStopTheHorizon`.
