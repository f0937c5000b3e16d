# A second lost metadata disk lost its groups permanently

**Found by:** A model that searched this journal for admitted faults.

**Symptom:** With two of three disks lost, the only way out was a backup, which lacks all later saves.

**Cause:** No tool could continue a group from a minority.

**Fix:** `vulcan node declare-lost` makes the newest surviving replica commit the removal of the lost voters. It does so only if their nodes answer without their replicas, so a partition cannot yield two leaders.

**Tests:** `TestN6GroupContinuesFromAMinority`, `TestGroupsContinueFromTheLastDisk`.
