# `stat` of a bind-mounted file missed a killed job's delayed bytes

- **Found by** an independent model that tested the fix of resumes-4.
- **Cause.** Without a lookup, the mount had not seen the announcement yet.
- **Fix.** It checks after it has read the attributes. `vulcan cat` and other Go clients still do not wait.
- **Test.** `TestResumedJob/StatOfABindMountCountsTheDelayedBytes`.
