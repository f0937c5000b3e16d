# A late rollback report could delete intact replicas

**Found by:** A model that searched this journal for admitted faults.

**Symptom:** From the code, not reproduced: after 16 starts that created replicas, a late report deleted new replicas too, which stopped a group that was replacing another voter.

**Cause:** Further replicas share the last creation id, and a report deleted every replica that it could not spare.

**Fix:** A report suspends replicas and deletes none. In that case the group now waits, `status` names the emptied node, and `vulcan node declare-lost` ends the wait without a loss.

**Tests:** `TestN6LateRollbackReportSuspendsOnlyOlderReplicas` covers the suspension, with fewer starts.
