# After a restore, the scope of a lost project covered a new one

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** A certificate for a project that was created after the backup read and deleted the files of an unrelated
  project that was created after the restore.
- **Cause:** A scope is an inode number, and the restored inode counters repeated the lost numbers.
- **Fix:** The adoption gives every shard a generation for new projects: the value that epochs and sessions jump to.
  That value now includes the backup's age. It had been equal for two restores of one backup within 49 days of an
  earlier restore.
- **Rejected or failed:** A fixed margin repeats the numbers when one backup is restored twice.
  Raising the inode counters to that value broke 32-bit programs (quota-8).
- **Cost:** Two fields of format 3.
- **Test:** `TestRestoredClusterReusesNoProjectID`.
