# An erased block's hash stayed in the storage index's manifest (review-9)

- **Found by** an independent model that reviewed release 0.6.0.
- **Symptom:** after a complete erasure, each storage node's `MANIFEST` had a hash of the file.
- **Cause:** the block store only compacted its index. Pebble's manifest keeps the first and last keys of former tables.
- **Fix:** the state store's purge, which handles that, is now the package `pebblepurge`, and the block store uses it too.
- **Cost:** the index starts a new manifest after 4 KiB, or as many edits as it has tables. A purge flushes that often. Not measured.
- **Test:** `TestPurgeRemovesHashesFromIndexFiles`.
