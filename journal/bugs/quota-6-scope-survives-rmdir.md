# A scope still read archived files after its directory was removed

- **Found by:** an independent model that tested tokens, scopes and quotas.
- **Symptom:** The certificate read a file that was linked into another project, with bytes that were written later.
- **Cause:** The file kept the number of the project, and the guard compared only that.
- **Fix:** The guard reads the directory of the project, which must still be linked and be a project.
- **Cost:** One more read per check of a scoped call, which also needs the shard of that directory.
- **Test:** `TestScopeCoversNoArchivedFileAfterItsDirectoryIsRemoved`.
