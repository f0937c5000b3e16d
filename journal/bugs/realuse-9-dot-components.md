# realuse-9: `.` and `..` need no search permission

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** `cat closed/../file` succeeds. Nothing in the closed directory becomes readable.

**Cause:** The kernel sends no request for these components, and by default leaves permission checks to the mount.

**Fix:** The LOOKUP of a directory that the caller may not search gives `EACCES` if the caller's path continues with `.` or `..` there.

**Still open:** Paths that the mount cannot match to that directory, as through a symbolic link or a bind mount, and calls that it
cannot inspect. Only `kernel_permissions` covers them. It stays off, because every path walk would then read the root's shard.

**Cost:** One inspection per lookup of such a directory.

**Test:** `TestKernelIdentity/DotComponentsNeedSearchPermission`, which marks the open part as expected to fail.

## Proof of impossibility

This holds without `default_permissions`. `may_lookup` calls `fuse_permission` with `MAY_EXEC`, which sends no request for a directory, and
`handle_dots` calls no file system method. So `open("closed", O_PATH)`, which must succeed, and `open("closed/..", O_PATH)` send the same single LOOKUP.
Only the path distinguishes them, which another thread can overwrite once `getname` has copied it. `openat(descriptor, "..", O_PATH)` sends nothing.

Checked against Linux's source by a second model.
