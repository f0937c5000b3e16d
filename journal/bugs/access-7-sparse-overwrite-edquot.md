# Overwriting a sparse file gave `EDQUOT` early

- **Found by:** an independent model that tested access control.
- **Symptom:** Overwriting 30 MiB of existing data failed under a limit of 50 MiB, and nothing was saved.
- **Cause:** The client assumed that every write to a sparse file fills a hole.
- **Fix:** For a sparse file in a project, a write or `fallocate` reads the block list of its range, and is credited
  with the data that it replaces.
- **Cost:** Those writes may read a page of the block list.
- **Test:** `TestReservations/OverwriteOfSparseFileNeedsNoQuota`.
