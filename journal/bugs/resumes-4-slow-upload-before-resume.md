# resumes-4: a resumed download repeats bytes without an outage

- **Found by** an independent model that tested the fixes of resumed jobs.
- **Symptom:** 8 jobs each write 7 MiB without `O_APPEND` over a 1 Gbit/s link, and are killed. Each resumes at once on another mount, with
  1 s between its `stat` and its `O_APPEND` open. 16 of 16 files had repeated bytes, and 6 of 16 before [exits-4](exits-4-resumed-download.md).
- **Cause:** `stat` waits only 250 ms for such a save, which then lands before the open. This is the remainder of
  [record-1](record-1-delayed-append.md).
- **Fix:** every delayed change of the size follows the rules of a delayed append. After the lookup's 5 s, a `stat` by name waits in its
  GETATTR, which locks no directory, and gives `EIO` after `client.timeout`. It also waits for a rewrite on its own mount. The original script
  had 8 of 8 wrong files before, and 0 of 8 after.
- **Cost:** in an outage, opens and `ls -l` of such a file wait. If its mount has died too, they wait for the end of its session, which took 29 s.
  Without metadata nodes, the killed writer's exit takes 5 s longer.
- **Tests:** `StatCountsADelayedRewrite` and `StatOutlastsALongOutage` in `TestResumedJob`, and `TestStatOfADelayedAppendTimesOut`.
