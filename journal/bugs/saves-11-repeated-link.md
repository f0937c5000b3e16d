# saves-11: the fix of history-5 changed the node of a file that was linked twice

**Found by:** an independent model that tested the fixes.

**Symptom:** After `ln`, `unlink` and `ln`, the path of a descriptor ended in " (deleted)".

**Cause:** The lower bound of the link count never rose.

**Fix:** A LINK raises it.

**Cost:** None.

**Test:** `TestKernelIdentity/RepeatedLinksKeepTheDescriptorPath`.
