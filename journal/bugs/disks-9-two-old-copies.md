# disks-9: two old copies among five replicas verified each other

**Found by:** An independent model that tested disk faults.

**Symptom:** Both logged that they were copies, voted anyway, and 32 confirmed files vanished.

**Cause:** An unverified copy counted among the three witnesses of another.

**Fix:** A position says whether its replica is suspected. Such a replica counts only if all peers have answered, which keeps the move of a whole cluster working.

**Tests:** `TestN6CopiesDoNotVerifyEachOther`, `TestN6MovedClusterAndTornLogsRecoverUnaided`.
