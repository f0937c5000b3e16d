# A revalidated long lease kept an old atime

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** After a change of leader, a mount showed an atime of 100 days ago for a file in use, so a purge would select it.
- **Cause:** The leader cached the hash of the attributes that it had revalidated, and a change of the atime, which recalls nothing, did not clear it.
- **Fix:** `announceAccess` clears the hash.
- **Cost:** One more read of the inode after each change of its atime.
- **Test:** `TestRevalidationRefusesAnOldAtime`.
