# An unsaved rewrite had no reservation

- **Found by:** an independent model that tested access control.
- **Symptom:** A project reached 170% of its limit after another mount had saved a small version of the file.
- **Cause:** The client recorded nothing up to the size of its base, which no longer counted.
- **Fix:** A rewrite that stays unsaved for 5 s is recorded, and asks the shard before it grows further. The shard
  credits only what the inode still counts.
- **Cost:** Up to two calls in 5 s for each such file.
- **Test:** `TestReservations/UnsavedRewriteCountsAfterItsBaseIsReplaced`.
