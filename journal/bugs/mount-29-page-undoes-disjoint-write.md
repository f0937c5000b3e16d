# mount-29: a store undid a disjoint write to the same page

**Found by** an independent model that tested the mount.

**Symptom.** On one mount, a store to byte 0 of a mapping undid another writer's saved byte 99.

**Cause.** As in mount-12, the whole page counted as changed.

**Fix.** The footprint has only the bytes that differ, and a merge drops the rest of each page. Without a merge whole pages are
still saved, because exact ranges would fragment every mapped file.

**Cost.** A store of the value that a byte already has cannot be detected. Stores count as whole pages beyond 65,536 separate
ranges, or if the old bytes are unreadable for 5 s.

**Test.** `TestMappedMerges/StoreMergesWithAWriteToItsPage`.
