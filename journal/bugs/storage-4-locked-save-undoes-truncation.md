# storage-4: a save under a record lock undid another mount's truncation

**Found by** an independent model that tested storage.

**Symptom.** After a locked truncation to 50 bytes, another mount's locked write at offset 0 made the file 100 bytes long again.

**Cause.** A merged commit got the larger of its own size and the newest version's, although its own was only that of its base.

**Fix.** `Commit.min_merged_size` has the size that the writer's own changes need.

**Cost.** Shards apply the field only from format 3 on, so the bug remains until an upgrade is complete.

**Tests.** `TestLockedMerges/LockedSaveKeepsAnotherMountsTruncation`, `TestLockedRangeKeepsAnotherWritersTruncation`.
