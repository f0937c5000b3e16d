# An open gave `EIO` if its hold met an expired session

- **Found by** reading the code, after one failure of `TestGarbageCollectionKeepsLiveBlocks` on an overloaded machine.
- **Symptom:** a read-only `open` gave `EIO` on a mount that had been paused for twice its session timeout. The benchmark counts every
  `EIO` of a read as a missing block. The mount's log was not kept, and 24 more runs passed.
- **Cause:** an open that cannot pin its version's epoch records a hold in the current session, and returned that session's expiry.
- **Fix:** it waits up to `client.timeout` for the next session, and records the hold there.
- **Test:** `TestOpenRepeatsItsHoldAfterSessionExpiry`. On real mounts, 32 pauses beside 64 opening threads showed no failure, with or without the fix.
- **Other possible cause of that run:** [a pause counted against timeouts](pause-counts-against-timeout.md), and the test's 8 s left 2 s.
