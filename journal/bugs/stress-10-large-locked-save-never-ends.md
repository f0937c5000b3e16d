# stress-10: a large save under a record lock never finished

**Found by** an independent model that ran stress tests.

**Symptom.** The `fsync` of 100,000 locked records blocked for as long as other mounts updated their own records.

**Cause.** Above 16,384 extents a save stores drafts. It published them only if no other save had come in between, and otherwise began again.

**Fix.** The shard compares the version into which the draft was merged with the newest one, and applies the difference to the draft.
The comparison skips shared pages. Applying the draft's ranges to the newest version instead would put unbounded work into one log entry.

**Cost.** It needs format 3. The drafts are still built again if other writers change over 65,536 extents during one attempt.

**Tests.** `TestLockedMerges/LargeLockedSaveEndsDuringOtherSaves`, `TestLockedDraftMergesWithLaterLockedSaves`.
