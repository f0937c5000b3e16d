# storage-3: unlinked scratch files filled the cluster

**Found by:** an independent model that tested storage and garbage collection.

**Symptom:** After 61 files of 3 MiB that were unlinked before they were written, an empty cluster of 200 MiB refused all writes
and trimmed nothing.

**Cause:** The inode's history item counts the bytes at the unlink, here 0, and a trim does nothing for a history of 0 bytes.

**Fix:** From format 3, a commit that takes an unlinked file beyond its largest size adds a history item for the growth. Such a
file now costs what one that is unlinked after its `close` costs. Releasing the bytes when the last hold ends was rejected: an
open file needs no hold until the epoch advances, so that would be a second reclamation protocol. Files that 0.4.0 left uncounted
expire with their retention.

**Cost:** One history record per growing save of an unlinked file. Format 3.

**Test:** `TestBytesSavedAfterAnUnlinkCountAsHistoryAndAreTrimmed`.
