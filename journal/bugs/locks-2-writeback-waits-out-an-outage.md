# locks-2: a killed process with dirty pages did not exit in a storage outage

**Found by** an independent model that tested the fixes of locks and databases.

**Symptom.** The exit took 5 s per dirty range, and with an exclusive `fcntl` lock it waited for the end of the outage.

**Cause.** Since the fix of mount-12 each writeback read the old bytes, and the kernel waits for a writeback uninterruptibly.

**Fix.** Without locks, and for pages that one lock covers, nothing is compared. Other pages are written whole, and the save
compares them with a snapshot and drops the unchanged bytes.

**What remains.** A writeback still reads the old bytes if two page caches show one working copy, or if its pages predate a
merge. Writing such pages whole would show outdated bytes under a lock. The 5 s timeout is gone, because it ended in that write.

**Cost.** A save under record locks uploads whole pages. That cost was not measured.

**Test.** `TestKillEndsAProcessWithDirtyPagesDuringAnOutage`, with an expected failure for what remains.

## Release 0.6.0

A writeback that compares its pages is answered early once a user of the mapping is killed (`openfile/detached_writeback.go`). Failing it
instead would have turned a delay into errors for the other users of the working copy.
