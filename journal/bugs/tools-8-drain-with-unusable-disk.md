# tools-8: a node with an unusable disk counted as drained

**Found by:** an independent model that tested the operator's tools.

**Symptom:** `node remove` accepted a node whose unmounted disk held the last copy of 14 files.

**Cause:** Repair starts from the copies that it can reach, so it completed without that disk. Only nodes that were out needed an
audit.

**Fix:** A draining node that reports an unusable disk needs the same audit.

**Cost:** None.

**Test:** `TestNodeWithAnUnusableDiskIsDrainedOnlyAfterAnAudit`.
