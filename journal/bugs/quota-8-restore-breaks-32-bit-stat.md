# After a restore, 32-bit programs got EOVERFLOW for every new file

- **Found by:** an independent model that tested tokens, scopes and quotas.
- **Symptom:** `stat` and `getdents` failed without large file support.
- **Cause:** A regression of the fix of operator-11, which raised inode numbers above 2^52.
- **Fix:** Inode numbers continue from the backup. A restore raises a generation instead, which new projects store
  and which is part of their id in a scope.
- **Rejected or failed:** A smaller margin repeats the numbers when one backup is restored twice.
- **Cost:** A token for such a project needs the command of release 0.5.0.
- **Test:** `TestRestoreKeepsSmallInodeNumbersAndDistinctScopes`.
