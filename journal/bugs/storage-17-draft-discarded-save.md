# storage-17: `history` did not mark a save that a large partial update discarded

**Found by:** an independent model that tested storage and garbage collection.

**Symptom:** After a save of 17,000 separate ranges over another writer's save, that version was listed as plain overwritten.

**Cause:** The last commit has a draft as its base, which is newer than the discarded version.

**Fix:** The decision uses the summary in the draft (see storage-6), which has the first commit's base and the bytes of all
commits.

**Cost:** Format 3.

**Test:** `TestOnlyAPartialUpdateThroughDraftsMarksTheSaveThatItDiscards`.
