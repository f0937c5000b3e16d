# snapshots-17, snapshots-18: an interrupted restore to `/` is partial, or loses files

**Found by:** An independent model that tested snapshots and mirrors.

**Symptom:** After a kill, `/` had 2 of 400 entries and a repeat was refused. After a pause beyond the session's expiry, the command exited with 0, and 2,000 of 16,000 files remained.

**Cause:** The command moved entries out of its temporary directory by inode, so the cleanup's rename of that directory did not stop it.

**Fix:** The complete tree is first renamed to `/.vulcan-restore-HASH`, which the cleanup never touches. A repeat for the same tree moves the remaining entries. The root's inode is fixed, so one atomic step is impossible.

**Cost:** None.

**Test:** `TestInterruptedRestoreToRootResumes`.
