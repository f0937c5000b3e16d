# model-1: a disjoint writer undid saves of a version that had been replaced in between

**Found by:** the model test.

**Symptom:** Writer A saved twice, an overlapping writer replaced that, and A saved again. A third writer, disjoint from A, then
replaced A's ranges.

**Cause:** The fix of stress-7 kept only the saves from which the latest one derives, so it dropped the first two of A.

**Fix:** The history also keeps the saves from which the base of a working copy derives. The model needed two changes of its own.
It treated `Truncate` by path as a foreign save, which was clients-15, and it compared a truncation with a writer's first write
instead of each write. Seeds 13 and 15, which CI does not run, still differ from the model: a client that has not seen another
client's save merges with its own earlier saves, where the model drops those too. The other client's save is replaced either way.

**Cost:** None.

**Test:** `TestWritersOfOneFileMatchModel`, seed 1.
