# mount-29: a store undid a disjoint write to the same page

**Found by** an independent model that tested the mount.

**Symptom.** On one mount, a store to byte 0 of a mapping undid another writer's saved byte 99.

**Cause.** As in mount-12, the whole page counted as changed.

**Failed attempt.** The footprint had only the bytes that differ, and a merge dropped the rest of each page. That mixed two
versions (locks-4), and was undone.

**Why it stays open.** A store of one byte, and a store of a whole value that differs in one byte, give the same writeback. The
first needs a merge and the second forbids it. Whole versions come first, so the last save wins. Record locks merge exactly.

**Test.** `TestMappedMerges/StoreMergesWithAWriteToItsPage`, which is expected to fail.
