# `O_TRUNC|O_APPEND` in the Go API truncated nothing after an update in place

- **Found by** an independent model that tested the fixes of saves. No release had the bug.
- **Symptom:** another writer overwrote one byte before the `Close`, and the old content remained.
- **Cause:** the fix of clients-16 took every version that does not extend the base for another writer's truncation. A client could not tell the two apart.
- **Fix:** each version records `last_rewrite`. If none follows the open, and the base is no prefix any more, the save empties the file.
- **Rejected:** always emptying it, which loses the lines of concurrent truncating appenders.
- **Cost:** one field per version in format 3. Until a cluster has that format, the bug remains.
- **Test:** `TestTruncatingAppenderTruncatesAfterAnUpdateInPlace` in `test/goapi`.
