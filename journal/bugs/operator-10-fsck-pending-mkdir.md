# operator-10: `fsck` reported an unresolved `mkdir` as damage

**Found by:** an independent model that tested the operator's tools.

**Symptom:** Right after a restore whose cut fell inside a `mkdir` across shards, `fsck` reported a directory with 0 names for
about 2 s.

**Cause:** `fsck` waits while it sees an intent, but the record of a newly created inode has none.

**Fix:** `ScanInodes` sets `has_intent` whenever the shard's intent table is not empty.

**Cost:** None.

**Test:** `TestScanShowsTheUnresolvedCreationOfAnInode`.
