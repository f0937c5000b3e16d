# mount-12: stores under record locks did not merge

**Found by** an independent model that tested the mount.

**Symptom.** Two mounts each stored one locked record through a mapping, and the first was lost.

**Cause.** The kernel writes back whole pages. All their bytes counted as changed, so the locks did not cover the save.

**Fix.** A writeback compares the pages with the working copy, and under locks writes only the differences. The comparison alone,
which the tester proposed, is not exact: a page that was read before a merge differs in the other writer's bytes. So each view
keeps the bytes from before such a change until its pages are invalidated. Writing the whole locked part of a page was rejected,
because a range may be locked before it is current (mount-31).

**Cost.** Each writeback reads and compares its bytes. That cost was not measured.

**Test.** `TestMappedMerges/StoresUnderRecordLocksMerge`, `TestMappedMerges/MappedCountersInOnePageLoseNoIncrement`.
