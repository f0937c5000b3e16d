# connectors-5: with `entry_cache`, calls in a renamed working directory gave `ESTALE`

**Found by:** an independent model that tested clients and connectors.

**Symptom:** They failed for 6 s after another mount's rename, without any pause.

**Cause:** A thread that exits never confirms its grant, so every request below the old name was refused, also the repetition of a
walk that began there.

**Fix:** The first attempt let the repetition of a refused call pass, which was unsafe. saves-3 has the final one.

**Cost:** None.

**Test:** `TestCachedEntryDoesNotFailCallsInARenamedWorkingDirectory`.
