# servers-1: `node declare-lost` reused inode numbers

**Found by:** An independent model that tested the fixes of the servers.

**Symptom:** A job that had a lost file open appended to another user's new file.

**Cause:** The group continued from an older state with its old counters and sessions.

**Fix:** A replica that continues without a lost disk raises the high bits of its term, so Raft itself records the event, whichever replica then leads. The group serves no client until the control leader has raised all counters and ended all sessions (`meta/control/recovery.go`). Keeping clients alive was rejected: they cache lost files and versions. So was a second step in the command, which a crash could omit. Ending the sessions was not enough: a paused mount resumed and served a lost version whose number a later save had reused, so version numbers now jump too.

**Cost:** All clients must restart after such a declaration, and new inode numbers exceed 32 bits. An undetected rollback (disks-3) triggers no recovery.

**Tests:** `TestDeclaredLossReusesNoInodeAndRefusesOldClients`, `TestDeclaredLossBesideAnOldDirectoryReusesNoInode`, `TestDeclaredLossReusesNoVersionNumber`.
