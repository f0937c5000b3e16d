# A copy in small calls transferred the whole file

- **Found by** an independent model that tested storage.
- **Symptom:** `copy_file_range` of 64 MiB in calls of 1 MiB fetched and uploaded 64 MiB in `close`.
- **Cause:** trimming summed the used bytes of a block for each call, so every block looked mostly unused.
- **Fix:** it sums them by hash.
- **Cost:** none.
- **Test:** `TestCopyInSmallCallsUploadsNothing`.
