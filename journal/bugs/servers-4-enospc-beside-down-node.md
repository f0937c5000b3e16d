# servers-4: the fix of operator-7 kept history while writes failed

**Found by:** an independent model that tested the fixes.

**Symptom:** With one of four small nodes down, 10 of 80 saves gave `ENOSPC`.

**Cause:** The down node's free space hid the deficit.

**Fix:** While the cluster is full, only nodes that are up count.

**Cost:** None.

**Test:** `TestFreeSpaceOfADownNodeDoesNotKeepAFullClusterFromTrimming`.
