# growth-6: two node replacements during a split block the growth and `erase`

**Found by:** An independent model that tested growth, backups and recovery.

**Symptom:** Two metadata nodes were replaced in turn while a split waited, with a healthy `status` between them. The split never ended.

**Cause:** The target's group kept its first members until the commit, and `status` ignored it.

**Fix:** The target's planned members are those of its source (`ListPlannedMembers`). `status` is unhealthy while the target moves or rebuilds a replica.

**Rejected:** Cancelling the split. Group ids are consecutive, so the next plan would reuse the id of a group whose replicas still exist.

**Cost:** None.

**Test:** `TestPendingSplitOutlastsItsFirstMembers`.
