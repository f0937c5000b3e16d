# documented-4: `..` led to the former parent

**Found by:** an independent model that tested the documented limits.

**Symptom:** After another mount moved a working directory, `../name`, `cd ..` and `mv name ..` used the wrong directory.

**Cause:** The kernel resolves `..` from its own dentries, without a request.

**Fix:** The first request after the `..` reads the caller's paths, or the target of the symbolic link. If the directory's true ancestor is
another, the mount [moves the dentry](../dentry-retention.md) and replies `ESTALE`, and the kernel's second walk is right. A call that holds the former
parent's lock, such as `mkdir ../name`, prevents the move until it returns, so it can fail with `ESTALE` once.

**Later fixes:** A thread's LOOKUP of the former parent within 50 ms, as by `mkdir` of an existing directory, made its next call look like the
rest of that walk. A series of LOOKUPs now counts as one call only while the inspected path predicts each step (`ContinuesWith`). The paths of
`openat2`, `mount`, `inotify_add_watch` and similar calls are read too. For a call with unknown paths, the mount assumes `..` whenever the request's
directory is above the caller's working directory, which `/proc` shows without the permission to attach.

**Still open:** A call with unknown paths that starts at a descriptor, or whose working directory `/proc` hides.

**Test:** `TestDirectoryMovedByAnotherMount`.

## Proof of impossibility

This covers `getcwd` and `O_PATH` of a final `..`, until the mount has noticed the move. `sys_getcwd` in `fs/d_path.c` and `follow_dotdot` in
`fs/namei.c` read `d_parent` and call no file system method, and `fuse_dentry_operations` has no `d_weak_revalidate`. So they return without the mount's
process, also while it is paused or cut off. A rename cannot wait for such a mount without a bound.

Checked against Linux's source by a second model.

## Proof of impossibility for an unknown start

This covers a call whose paths and start the mount cannot read. Let P be the former parent of the moved directory D.

1. `follow_dotdot` sends no request, and a LOOKUP has only the parent's node and the name. So `openat(D, "../x")` and `openat(P, "x")` send the same request.
2. The mount does not know whether anyone holds D: `do_o_path` sends no OPENDIR, and the kernel delays FORGET for unused dentries too.
3. So it must move D, or refuse both calls, whenever *any* remembered directory below P has moved. It can learn that only by reading the entry of each
   such directory during the request, or by holding a lease on each. Moves have no common log, because N4 has no global rename lock.

That is one read or lease for each directory that the kernel remembers, for every path component, which grows without a bound in the size of the tree.
The proof thus excludes a right answer at a bounded cost. The only bounded error is to refuse every call of such a caller, which includes all
jobs of a mount in its own PID namespace.

A second model checked this against Linux 6.12. It holds as a bound on cost. A lease on the contents of P would cover one `..`, but not `../..`.

No strict proof exists, because the reads of step 3 would give the right answer. The case stays open for their cost.
