# model-1: a disjoint writer undid saves of a version that had been replaced in between

**Found by:** the model test.

**Symptom:** Writer A saved twice, an overlapping writer replaced that, and A saved again. A third writer, disjoint from A, then
replaced A's ranges.

**Cause:** The fix of stress-7 kept only the saves from which the latest one derives, so it dropped the first two of A.

**Fix:** The history also keeps the saves from which the base of a working copy derives. The model needed two changes of its own.
It treated `Truncate` by path as a foreign save, which was clients-15, and it compared a truncation with a writer's first write
instead of each write. Seeds 13 and 15 also needed the fix of
[model-2](model-2-merge-over-unseen-save.md).

**Cost:** None.

**Test:** `TestWritersOfOneFileMatchModel`, seeds 1 to 16.
