# The disk cache kept a mount from restarting

- **Found by** an independent model that tested storage.
- **Symptom:** while one file of a stopping mount was open, its successor exited with "another process uses it".
- **Cause:** the old process kept the lock of the cache directory until its exit, and that error was fatal.
- **Fix:** a stopping mount closes its disk cache. A mount that finds the directory locked starts without it, and takes it once it is free.
- **Cost:** the files that remain open on the old mount lose the disk cache.
- **Test:** `TestSuccessorTakesOverTheDiskCacheAndTheAddresses`.
