# Overwritten bytes of a dense file counted twice after a hole

- **Found by:** an independent model that tested the fixes of backup and quotas.
- **Symptom:** After an overwrite and then a hole, writes gave `EDQUOT` far below the limit, and `close` discarded them.
- **Cause:** A dense working copy did not count the bytes that it replaced, and relied on the file size as a bound.
- **Fix:** Every write in a project counts them. For a dense base that needs no block list.
- **Cost:** One more lookup in the overlay for each overwrite.
- **Test:** `TestRewriteQuota/OverwriteOfDenseFileCountsOnceAfterAHole`.
