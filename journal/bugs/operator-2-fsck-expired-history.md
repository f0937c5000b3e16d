# operator-2: `fsck` reported expired versions as lost

**Found by:** an independent model that tested the operator's tools.

**Symptom:** Beside jobs that rewrote files for longer than the retention, `fsck` exited with 10.

**Cause:** It confirmed damage by inode. In each round another version expired between its listing and its check.

**Fix:** A round counts only blocks that the previous round found damaged and that the file still lists afterwards.

**Cost:** None.

**Test:** `TestVersionsThatExpireDuringTheCheckAreNotDamage`; `TestAbsentBlockOfARetainedVersionIsLost` is its control.
