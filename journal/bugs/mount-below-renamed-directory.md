# Another mount's rename of a directory detached the mounts below it

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** After the rename, writes below the new name reached the covered directory instead of the bind mount.

**Cause:** The LOOKUP of the old name gave `ENOENT`, so the kernel called `d_invalidate`, which detaches every mount below that dentry.

**Fix:** The mount moves the dentry first; see [dentry-retention.md](../dentry-retention.md). This was once called impossible, because the new
name must be looked up before the old one. A child process can do that while the old name's LOOKUP waits.

**Test:** `TestDirectoryMovedByAnotherMount`.
