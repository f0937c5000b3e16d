# The merge by comparison mixed writers of the whole file (merges-1, 2, 3 and 5)

- **Found by** an independent model that tested the merge.
- **Symptom:** two complete in-place rewrites, two `rsync --inplace`, or an `O_TRUNC` image that starts with zeros and another writer gave a file that
  nobody had written. A writer of all of a presized file got `EIO` after its own `fsync`. No release had these bugs.
- **Cause:** [the merge](../disjoint-updates.md) took equal bytes for unwritten ones. The saved ranges of a writer were kept only for a file with
  data.
- **Fix:** a version records the latest saves that declared the whole file, or its size, and the merge refuses those first. The ranges are kept for
  any file that had a size.
- **Cost:** two fields of a version, from format 8.
- **Test:** `TestContract/*/WritersOfTheWholeFileNeverMerge` and `WriterOfAWholeHoleWinsAfterItsSync`.
