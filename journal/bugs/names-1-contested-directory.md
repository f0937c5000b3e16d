# names-1: a rename onto a contested directory gave `ESTALE`

**Found by:** an independent model that tested the fixes.

**Symptom:** 261 of 816 such renames from three mounts failed.

**Cause:** The fix of connectors-2 binds a retry to its call, and the retry of history-3 did not record one.

**Fix:** Both start their retry through `finishPathWalk`.

**Cost:** None.

**Test:** `TestKernelIdentity/RenamesOntoAContestedDirectorySucceed`.
