# Parallel `get --archive` commands into one directory failed each other

- **Found by** an independent model that tested the fixes of migration.
- **Symptom:** with `xargs -P4`, 2 or 3 of 200 files failed with "no such file or directory". No release had this.
- **Cause:** each run removed the temporary files whose ctime preceded its start, which is true of a download between writes or in `fsync`.
- **Fix:** a download holds `flock` on its temporary file, and a run removes only one that it can open and lock.
- **Cost:** one more system call per file. On a file system without `flock`, the failure remains.
- **Test:** `TestRemovalOfLeftoversSparesARunningDownload`.
