# One dead client stopped all directory splits

- **Found by** an independent model that tested under load.
- **Symptom.** After a mount was killed and the control leader changed, a directory grew to 70,000 entries without a split.
- **Cause.** Only the leader's memory had the formats of sessions, so its successor took the silent client for release 0.3.0.
- **Fix.** From format 3, the session's record has the format.
- **Remains.** A dead mount of release 0.4.0 has the same effect until its session expires.
- **Test.** `TestNewLeaderKnowsTheFormatOfASilentSession`
