# The intact start of a damaged block gave `EIO`

- **Found by** an independent model that tested storage.
- **Symptom:** with one bit flipped at 3 MiB in every copy, a read of the first 4 KiB failed.
- **Cause:** the read joined the read-ahead of the whole block, and returned its error.
- **Fix:** a read whose larger fragment is corrupt fetches exactly its own groups.
- **Cost:** those bytes are not cached.
- **Test:** `TestIntactRangeIsReadableDuringAFailingPrefetch`.
