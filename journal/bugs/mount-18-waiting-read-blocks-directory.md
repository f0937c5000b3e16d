# A waiting read blocked its directory

- **Found by** an independent model that tested the mount.
- **Symptom:** while a read waited for storage nodes and the file grew, `unlink` and a `mkdir` beside it blocked, and survived SIGKILL.
- **Cause:** the read held the lock of its reader. The reader's replacement waited for it with `File.mu` held.
- **Fix:** a read takes its own reference to the reader. A killed lookup also stops waiting for the writeback of a mapping.
- **Cost:** one allocation per read.
- **Test:** `TestWaitingReadOfAGrowingFileBlocksNoUnlink`, `TestKilledLookupStopsWaitingForAWriteback`.
