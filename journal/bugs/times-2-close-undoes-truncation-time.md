# times-2: `close` restores a time from before a truncation

**Found by:** an independent model that tested the fix of connectors-11.

**Symptom:** After write, `utime` and `truncate` by path, `close` restores the time that was set. In 0.4.0 only mounts did so.

**Cause:** By the code, `File.Truncate` does not clear the pending mtime of the working copies.

**Fix:** None was tried; the bug is open.

**Cost:** None.

**Test:** `TestTruncateAfterChtimesAdvancesTheMtime`, an expected failure.
