# Reads and writes of open files gave `EIO` in a metadata outage

- **Found by** an independent model that tested storage.
- **Symptom:** a read at the end of a file, a first read or write, and `copy_file_range` failed after `client.timeout`.
- **Cause:** only commits, block lists and blocks were retried, not the read of the inode or the hold that precedes them.
- **Fix:** those steps repeat for a read, write, seek or save, while no plain mutex is held. A copy uses the reader that its source has.
- **Rejected:** waiting inside the hold. Opens and lookups reach it too, with `File.mu` held.
- **Cost:** `SEEK_END` waits too, because the kernel sends the same request as for a read.
- **Test:** `TestCallsOnOpenFilesOutlastAMetadataOutage`.
