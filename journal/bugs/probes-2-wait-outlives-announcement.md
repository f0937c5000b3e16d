# The wait for one killed job counted against the next

- **Found by** an independent model that tested the fix of resumes-4.
- **Symptom.** `stat` gave `EIO` at once, and an `O_APPEND` open dropped the second job's bytes.
- **Cause.** The first announcement had ended with its session, so no new version reset the timeout.
- **Fix.** The timeout also belongs to the announcing session.
- **Test.** `TestWaitForAnExpiredAppendDoesNotShortenTheNext`.
