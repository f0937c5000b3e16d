# locks-4: a merge of a mapping saved a value that nobody wrote

**Found by** an independent model that tested the fixes of locks and databases.

**Symptom.** A mapped file had `1000`. `dd` wrote `25`, the mapping then stored `1001`, and the file became `2501`.

**Cause.** The fix of mount-29 counted only the bytes whose values changed, so overlapping writers looked disjoint.

**Fix.** That fix is undone: without locks a dirty page counts as changed. Moving a clean mapping at another writer's save was
considered and not built. It would change the version under a reading program, and leave the concurrent case.

**Cost.** mount-29 is open again.

**Test.** `TestMappedMerges/StoreOfUnchangedValuesMixesNoVersions`.
