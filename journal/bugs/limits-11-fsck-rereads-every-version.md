# The work of `fsck` was a file's extents times its versions

- **Found by** an independent model that tested limits.
- **Symptom:** 1,500 saves of one record into a file of 20,000 extents cost `fsck` 47 CPU seconds, instead of 1.3.
- **Cause:** it read the whole block list of each retained version, although they share their pages.
- **Fix:** `ReadExtents` has an optional `base_version`, and then returns only the edits since that version, if one page holds them. `fsck` names
  the last version that it has listed completely. Older servers ignore the field, and return the whole list.
- **Cost:** a version with more edits than one page holds is still read whole, after the comparison.
- **Test:** `TestBlockListOmitsTheRangesOfItsBaseVersion`, `TestRetainedVersionIsReadAsADifferenceFromTheLastCompleteOne`.
