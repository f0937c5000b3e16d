# A lock outlived its session permanently

- **Found by** an independent model that tested the metadata service.
- **Symptom.** After a failed round of session ends, and the end of 512 older sessions, `flock` gave `EAGAIN` for good.
- **Cause.** The first round keeps locks. `EndedBelow` then rose past the session, and the second round skipped sessions below it.
- **Fix.** From format 3 the rows of every listed session are deleted. The upgrade releases the locks that were left.
- **Cost.** One scan of each shard's ended sessions at the upgrade.
- **Tests.** `TestKeptLockEndsAfterAllOlderSessionsHaveEnded`, `TestUpgradeReleasesLocksOfEndedSessions`
