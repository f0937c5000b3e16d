# A job that resumed a killed rewrite on the same mount repeated bytes

- **Found by** an independent model that tested the fix of resumes-4.
- **Cause.** Only `stat` waited for that mount's delayed rewrite, so a new descriptor had the old size.
- **Fix.** An open without `O_TRUNC` waits too, and gives `EIO` after `client.timeout`.
- **Test.** `TestResumedJob/LocalOpenCountsADelayedRewrite`.
