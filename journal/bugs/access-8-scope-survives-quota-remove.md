# A scope still covered archived files after `quota remove`

- **Found by:** an independent model that tested access control.
- **Symptom:** A scoped mount read and overwrote a file whose only link was outside the removed project.
- **Cause:** The removal changed only the inodes in the tree.
- **Fix:** The removal then scans each shard that still has usage of the project, and takes those inodes out of it.
- **Rejected or failed:** Checking in every scoped call that the project exists would add a call to one shard.
- **Cost:** A scan of those shards' inodes, only if such files exist.
- **Test:** `TestScopeCoversNoArchivedFileAfterQuotaRemove`.
