# operator-9: a restore froze or expired history

**Found by:** an independent model that tested the operator's tools.

**Symptom:** After `backup restore`, history either did not expire, or expired in the first cycle.

**Cause:** Shards add the difference between two uptimes of one control leader, and identified that leader by its Raft term. A new
cluster repeats the lost one's terms.

**Fix:** Each leader sends a random id in place of its term. Shards only compare it, so their format is unchanged.

**Cost:** None.

**Test:** `TestUptimeBeforeARestoreDoesNotAgeTheBackupsHistory`.
