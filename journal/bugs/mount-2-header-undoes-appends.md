# The save of a header undid confirmed appends on the same mount

- **Found by** an independent model that tested the mount.
- **Symptom:** 115 of 300 appends were missing beside a process that rewrote bytes 0 to 15.
- **Cause:** appends committed without `saveMu`, so one could land between the header's merge and its commit.
- **Fix:** every commit takes `saveMu`.
- **Cost:** one client commits the appends to one file one at a time.
- **Test:** `TestSaveOrder/HeaderSavesKeepAppends`.
