# growth-8: `backup create` of 0.5.0 panics during growth

**Found by:** An independent model that tested growth, backups and recovery.

**Symptom:** The old command panicked when the shard count changed, and left a partial hold. Its backups also lacked limits.

**Cause:** Only the opening of a session checks a client's format, and that command opens none.

**Fix:** A shard refuses a backup without a session once the map has splits, a planned growth, coding or limits.

**Cost:** Such a cluster needs the command of 0.6.0 or later. An old command that is already running when the growth is planned can still panic.

**Later:** every cluster from format 5 refuses that command, which closes the remaining case ([old-processes](old-processes.md), which also has the test).
