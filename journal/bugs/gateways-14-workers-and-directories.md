# Concurrent workers failed on each other's directories (gateways-14, gateways-17, reports-15)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** workers of a user other than root got `EACCES` in read-only directories, and `ENODATA` for a removed attribute. The root of another
  FUSE file system counted as the destination.
- **Cause:** the first worker to finish a directory set its final attributes. Equal inode numbers on FUSE were taken for one directory.
- **Fix:** a refused worker makes the directory writable again, and sets its mode at its own end. An absent attribute counts as removed. A temporary
  entry confirms that two directories are one.
- **Cost:** none.
- **Test:** `TestMigration/WorkersInReadOnlyDirectories` and `/EqualInodeNumberOfAnotherCluster`.
