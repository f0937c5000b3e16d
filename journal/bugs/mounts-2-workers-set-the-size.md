# Workers that each set the file's size did not merge

- **Found by** an independent model that tested the fix of [merges-1](merges-1-comparison-mixes-rewriters.md).
- **Symptom:** workers on several mounts called `ftruncate` with the present size, and wrote disjoint chunks. All saves but the first gave `EIO`.
- **Cause:** that fix took every `ftruncate` that does not extend the file for the last call of `rsync --inplace`, which declares the unwritten bytes too.
- **Fix:** an `ftruncate` before the writer's first write declares nothing, if the newest version has that size. It still conflicts with growth.
- **Unchanged:** workers that all call it after their writes make the calls of `rsync`, and conflict.
- **Cost:** none.
- **Test:** `TestContract/*/RanksThatSetTheSizeFirstMerge` and `TestTruncatingRanksMatchModel`.
