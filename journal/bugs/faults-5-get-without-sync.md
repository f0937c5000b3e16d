# A power loss after `vulcan get` left named, empty files (faults-5)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** 20 of 20 files had their final names and no bytes.
- **Cause:** the plain `get` renamed without `fsync`.
- **Fix:** it syncs each file first, as `--archive` does.
- **Cost:** one `fsync` per file.
- **Test:** `TestGetSyncsAFileBeforeItHasItsName`.
