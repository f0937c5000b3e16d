# `erase` left a revision that `history` listed under the path (connectors2-2)

- **Found by** an independent model that tested the fix of snapshots-5, of which it was a regression.
- **Symptom:** a file was replaced, and then its directory was renamed. After a complete erasure of the new path, `restore --revision` returned the first file.
- **Cause:** the search intersected the periods of all components. `history` drops only the entries that began after an ancestor had left the path.
- **Fix:** the search follows the rule of `history`. An entry that was renamed away before the ancestor got its name lived on elsewhere and never had the
  path, so it is a holder, and is not erased unasked.
- **Cost:** such a file blocks the erasure until it is named too, or that history expires.
- **Test:** `TestEraseCoversRevisionsFromBeforeDirectoryRename`.
