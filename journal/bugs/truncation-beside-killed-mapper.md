# A truncation blocks beside a killed mapper during a storage outage

- **Found by** `TestDelayedSavesOfSharedWorkingCopies/DelayedStoresAfterCloseKeepARewrite`, in 2 of 14 runs in guests, on Linux 6.12.
- **Symptom.** The case normally takes 18 s, but those runs reached the test's timeout of 150 s. Both stacks show the
  `os.Truncate` of `loadAfterDelayedSave` on the other mount. The test resumes the storage nodes only after that call.
- **Suspected cause.** Before Linux 6.16, a page fault after `close` calls `announceMapping`, so other mounts wait for the mapping's save.
  That save needs the paused storage nodes.
- **Why it was rare, by reading.** The save of a killed process has a deadline. But the exit does not wait for the writeback, so the
  parent can reap the process before the mount reads its status in `/proc`. The stacks of the mounts have not been captured.
- **Fix.** On those kernels, the first announced mapping subscribes to the exit events of the process connector.
- **Still open** where the connector is unavailable, or the writeback is over 2 s late. An unknown status counts as a normal exit,
  because the next job would otherwise read stale data.
