# Faults in the fixes of S3 and migration (connectors2-7, 9, 12 and 14)

- **Found by** an independent model that tested those fixes.
- **Symptom:** a copy of an object of 0.6.0 kept its metadata after a write. `--update` refused its own read-only copy once the source was writable. A
  move out of a 0700 directory exposed its files. A killed `get` of one file left its partial copy.
- **Cause:** an old record on another inode was trusted at any version. The refusal tested the source's present mode. A copy considered only the
  file's own permissions. Only the copy of a directory removed leftovers.
- **Fix:** an old record applies only to a first version. `--update` of a tree replaces the user's own files. A copy of a public file gets the
  restriction of the directories that it leaves. A `get` of files cleans their directory. A copy by parts onto itself was
  [fixed later](connectors2-11-self-copy-by-parts.md).
- **Cost:** a copy reads the attributes of those directories.
- **Test:** `TestRestoredObjectsKeepTheirRecords`, `TestCopyOutOfAPrivateDirectoryIsPrivate`, `TestMigration/WorkersInReadOnlyDirectories` and
  `/Leftovers`.
