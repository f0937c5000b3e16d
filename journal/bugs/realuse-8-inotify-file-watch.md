# realuse-8: A watch on a file misses writes

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** `inotifywait -e close_write FILE` never returns. A watch on the directory works.

**Cause:** Each writer has a kernel inode of its own, and the watch is on that of the readers.

**Fix:** None was tried; the bug is open.

**Cost:** None.

**Test:** An expected failure in `TestKernelIdentity`.
