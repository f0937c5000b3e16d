# realuse-9: `.` and `..` need no search permission

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** `cat closed/../file` succeeds. Nothing in the closed directory becomes readable.

**Cause:** The kernel sends no request for these components, and by default leaves permission checks to the mount.

**Fix:** None was tried; the bug is open.

**Cost:** None.

**Test:** An expected failure in `TestKernelIdentity`.
