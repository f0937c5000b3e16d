# storage-12: puts went into a deleted segment

**Found by:** an independent model that tested storage and garbage collection.

**Symptom:** After the files of `segments/` were removed, the node acknowledged puts into them, and scrub and `fsck` passed. A
restart lost those copies.

**Cause:** The appenders and the cache of readers keep descriptors, which outlive the names.

**Fix:** After each sync the appender checks that the path still leads to its file, and otherwise fails the batch and starts a new
segment. Verification opens the path. Every 30 s the store compares the directory with its index and marks the blocks of missing
segments, so repair does not wait for the scrub. A check of the link count, as proposed, would miss a renamed file.

**Cost:** Two `stat` calls per batch of puts, and one listing per disk every 30 s.

**Test:** `TestDeletedSegmentCountsAsNoCopy`.
