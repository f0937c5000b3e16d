# `du` did not wait for a killed writer's overdue commit

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** While the followers' disks hung, `vulcan du` of a directory gave a size that changed afterwards.
- **Cause:** `ReadDirectory` returned states without `checkOverdueCommits`.
- **Fix:** It checks each state that it returns.
- **Cost:** Such a listing waits until the commit has a result.
- **Test:** `TestReadDoesNotOvertakeACommitAfterItsDeadline`.
