# A very fragmented file refused every append

- **Found by** an independent model that tested storage.
- **Symptom:** with over 16,384 separate extents in the last 4 MiB, every `close` from version 7 on gave `EINVAL`.
- **Cause:** every eighth save compacts. It sent more `merged_extents` than a commit may have, so the version never advanced.
- **Fix:** an append omits those optional extents if they exceed the limit.
- **Cost:** such a file is never compacted, and every eighth save uploads one block in vain.
- **Test:** `TestFragmentedFileAcceptsAppends`.
