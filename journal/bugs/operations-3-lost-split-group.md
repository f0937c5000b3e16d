# The Raft group of a forgotten split replaced the next new shard

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** The control group lost the plan of a split. The repeated `shard grow` created a second group with the same id on other nodes, and the
  empty one won.
- **Cause:** Nothing knew of the first group. By reading, a source whose attempt had begun also continued it, and froze for a commit that the control
  group refused.
- **Fix:** After a recovery, a split waits for the report of every metadata node. If one has the next group, the plan names no first members, and that
  group moves to the nodes of the source. Attempts are ordered by recovery first, because the log index of another or a rolled-back source can be
  lower. A source ends its attempt when the plan changes, and does not freeze while the control group awaits its recovery.
- **Rejected:** Deleting the group. A disk never creates the first replica of a group twice, so that needs new replica ids, and an outdated peer can
  bring the old group back. Skipping the id: ids index the map.
- **Cost:** In a cluster that has had a recovery, a split needs format 8, and a heartbeat of each metadata node to the current control leader. If the
  group had already served, the import is refused and the growth does not end.
- **Test:** `TestSplitReusesTheGroupOfALostPlan`, `TestSourceAbandonsTheAttemptOfALostPlan`, `TestImportAfterARecoveryReplacesAHigherAttempt`.
