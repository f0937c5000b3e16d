# Restores dropped the metadata of S3 objects (reports-4)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** after `restore`, `snapshot restore` or `mirror restore`, objects had no headers or user metadata, and directory objects were absent.
- **Cause:** a record was valid only for the inode and version that it named, and a restore makes new ones.
- **Fix:** a record also has a hash of the block list, which restores and clones keep. A record of 0.6.0 on another inode keeps its headers, but not
  its ETag. Directories need no check.
- **Rejected:** comparing size and mtime, which a `touch` before the restore defeats.
- **Cost:** one more metadata read per put, and per get of a restored or rewritten object.
- **Test:** `TestRestoredObjectsKeepTheirRecords`.
