# saves-8: connectors-5 remained for `fstat` and `mkdir`

**Found by:** an independent model that tested the fixes.

**Symptom:** Both gave `ESTALE` in a renamed working directory.

**Cause:** The kernel does not repeat those calls.

**Fix:** See saves-3.

**Cost:** None.

**Test:** `TestCachedEntryDoesNotFailCallsInARenamedWorkingDirectory`.
