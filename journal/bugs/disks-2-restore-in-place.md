# disks-2: a directory restored with rsync voted

**Found by:** An independent model that tested disk faults.

**Symptom:** 32 of 32 confirmed files gave `ENOENT`, and GC deleted their blocks.

**Cause:** A copy was recognized by the inode and ctime of a file that never changes, and which an incremental restore therefore skips.

**Fix:** A high-water mark outside the data directory, written before each acknowledgement. A restore of all files of the machine rolls that back too, so a log whose ctime is later than its mtime also counts as a copy. Adding the segments' inodes to the fingerprint was rejected: it misses `--inplace` and disk images. [The design](../replica-verification.md) has the cost.

**Tests:** `TestN6RestoreInPlaceDoesNotVote`, `TestDirectoryRestoredInPlaceWaitsForTheNewerDisk`.
