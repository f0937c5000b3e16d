# times-1: A running save undoes `utime`

**Found by:** an independent model that tested the fix of connectors-11.

**Symptom:** An `fsync` in another thread replaces a time that was set after the last write.

**Cause:** By the code, the save has already chosen its mtime.

**Fix:** None was tried; the bug is open. The change of times could hold `lockSaves`.

**Cost:** None.

**Test:** `TestConcurrentSyncKeepsChtimes`, an expected failure.
