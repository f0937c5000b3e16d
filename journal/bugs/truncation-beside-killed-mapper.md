# A truncation blocks beside a killed mapper during a storage outage

- **Found by** `TestDelayedSavesOfSharedWorkingCopies/DelayedStoresAfterCloseKeepARewrite`, in 2 of 14 runs in guests, on Linux 6.12.
- **Symptom.** The case normally takes 18 s, but those runs reached the test's timeout of 150 s. Both stacks show the
  `os.Truncate` of `loadAfterDelayedSave` on the other mount. The test resumes the storage nodes only after that call.
- **Suspected cause.** Before Linux 6.16, a page fault after `close` calls `announceMapping`, so other mounts wait for the mapping's save.
  That save needs the paused storage nodes.
- **Why it was rare, by reading.** The save of a killed process has a deadline. But the exit does not wait for the writeback, so the
  parent can reap the process before the mount reads its status in `/proc`. The stacks of the mounts have not been captured.
- **Fix.** On those kernels, the first announced mapping subscribes to the exit events of the process connector.
- **A late event, by reading (K170).** `do_exit` sends that event only after the parent can reap the process. A preempted exit can thus follow the RELEASE,
  so the close checks again after 250 ms. No test can hold an exit there.
- **No deadline (K106).** An unknown status counts as a normal exit, because the next job would otherwise read stale data. After a normal exit, calls by name on any
  mount waited for the whole outage. They now give `EIO` after `client.timeout`, but not before a killed job's save has reached its deadline. The save continues.
  `TestOutages/WaitForAnEndedMappingEndsWithinTheTimeout` checks both mounts.
- **Still open.** Where the connector is unavailable, or the writeback is over 2 s late, the call gives that `EIO` instead of succeeding at the deadline.
  Remembering kills for longer would put a deadline on the save of a living worker whose opener was killed long ago.
