# K147: a change of a popular file or directory waits 7 s after a failure

**Found by** the audit, and listed as a known bug. **Symptom:** the change waited 7.0 s after a holder crashed and 7.6 s after the leader was paused. The kernel
holds one mutex during a rename between directories, so the mount's other such renames waited too. The 29 s under successive faults date from before
[leaders shared one wait](../shared-leases.md#successive-leaders).

**Cause:** nobody can recall a long lease from a dead holder, and a new leader does not know the holders. Both must wait for the expiry.

**Fix:** long leases last 4 s, so the waits are 4.0 and 4.8 s. They are shorter, not gone. [handover.md](../handover.md#long-leases-of-4-s) has the options and the cost.

**Test:** `TestChangeOfAPopularFileWaitsAtMostFourSecondsForAFailedLeader`.
