# tools-14: `backup create` replaced a symbolic link or FIFO

**Found by:** an independent model that tested the operator's tools.

**Symptom:** The command exited with 0, and the link's target kept the old backup.

**Cause:** The complete file is renamed over the given path.

**Fix:** The path is resolved first. A dangling link, and anything but a regular file, is refused.

**Cost:** None.

**Test:** `TestBackupFollowsASymbolicLinkAndRefusesAFIFO`.
