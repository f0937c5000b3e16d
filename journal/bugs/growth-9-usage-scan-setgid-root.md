# growth-9: `usage scan` fails if the root directory is set-group-ID

**Found by:** An independent model that tested growth, backups and recovery.

**Symptom:** The command exited with 1 and refused its own directory.

**Cause:** That directory inherits the bit, and the check compared the whole mode.

**Fix:** The check ignores the bit.

**Cost:** None.

**Test:** `TestUsageScanBelowSetGroupIDRoot`.
