# Garbage collection deleted the uploads of a live session

- **Found by** an independent model that tested storage.
- **Symptom:** after one session expiry, an `O_APPEND` descriptor that had nothing unsaved later got `EIO` from `close`.
- **Cause:** its base version had been reclaimed, so the client ended the protection of all its later blocks too.
- **Fix:** the hold then has the blocks and no version. Shards have always accepted such a hold.
- **Cost:** none.
- **Test:** `TestAppenderWithAReclaimedBaseProtectsLaterUploads`.
