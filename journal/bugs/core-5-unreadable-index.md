# core-5: an unreadable sector of a block index was never repaired

**Found by:** an independent model that tested the core under faults.

**Symptom:** Sweeps, scrub and repair of that node failed indefinitely, and `status` said to wait.

**Cause:** Only a wrong checksum caused a rebuild.

**Fix:** `EIO` from any read of the index's tables does too.

**Cost:** A transient `EIO` also causes a rebuild.

**Test:** `TestUnreadableSectorOfTheIndexCausesARebuild`.
