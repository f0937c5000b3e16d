# `quota set` left renamed files outside the project

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** 40 files that were renamed twice during the walk ended in no project, free of the limit.
- **Cause:** A rename between two directories that the walk had not reached was not recorded, so the correction used a
  stale destination.
- **Fix:** From format 3 the shards also record renames in the old project. The correction ignores those that do not
  concern the tree.
- **Rejected or failed:** Checking the recorded name in the client would not find a file that has moved on out of the
  tree.
- **Cost:** During a walk, each renamed inode of the parent project adds a record and two reads per round of
  corrections.
- **Test:** `TestSetQuotaFollowsRenamesAheadOfItsWalk`.
- **Same kind:** a file that moved by `link` and `unlink` was missed too, so the shards also record links into the new
  project. `TestSetQuotaFindsFileThatMovesByLinkAndUnlink` shows it.
