# copies-9: A zombie or a computing process kept a grant unconfirmed

**Found by:** an independent model that tested the fixes of mounts on files, cached entries and the history budget.

**Symptom:** With `entry_cache`, opens in a renamed working directory gave `ESTALE`.

**Cause:** A grant was confirmed only when its thread made another call or had been reaped.

**Fix:** The zombie state, or two ticks of user time, confirm it too.

**Cost:** Two more reads of `/proc` per poll of an unconfirmed grant.

**Test:** `TestGrantEndsWithoutAFurtherCallOfItsThread`. Tests on a mount depended on the load, or passed without the fix.
