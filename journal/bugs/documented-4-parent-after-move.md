# documented-4: `..` led to the former parent

**Found by:** an independent model that tested the documented limits.

**Symptom:** After another mount moved a working directory, `../name`, `cd ..` and `mv name ..` used the wrong directory.

**Cause:** The kernel resolves `..` from its own dentries, without a request.

**Fix:** The first request after the `..` reads the caller's paths, or the target of the symbolic link. If the directory's true ancestor is
another, the mount [moves the dentry](../dentry-retention.md) and replies `ESTALE`, and the kernel's second walk is right. A call that holds the former
parent's lock, such as `mkdir ../name`, prevents the move until it returns, so it can fail with `ESTALE` once.

**Still open:** Calls that the mount cannot inspect. So is a thread that has looked up the former parent within 50 ms, in a call that sent
no further request, as `mkdir` of an existing directory does.

**Test:** `TestDirectoryMovedByAnotherMount`.

## Proof of impossibility

This covers `getcwd` and `O_PATH` of a final `..`, until the mount has noticed the move. `sys_getcwd` in `fs/d_path.c` and `follow_dotdot` in
`fs/namei.c` read `d_parent` and call no file system method, and `fuse_dentry_operations` has no `d_weak_revalidate`. So they return without the mount's
process, also while it is paused or cut off. A rename cannot wait for such a mount without a bound.

Checked against Linux's source by a second model.
