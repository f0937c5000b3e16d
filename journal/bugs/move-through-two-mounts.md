# `mv` of a file onto itself through two mounts deletes it

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** `mv /mount1/file /mount2/file` reports that it cannot open the source, and the file is gone.

**Cause:** The kernel gives each mount its own `st_dev`, so `mv` takes the two paths for different files. After `EXDEV` it unlinks the
destination, and then opens the source.

**Fix:** FUSE attributes have no field for `st_dev`, and the UNLINK is the same request that `rm` sends. So if the caller is named `mv`,
the mount resolves its arguments. If one names the same entry through another Vulcan mount, the removal gives `EBUSY`.

**Still open** for other programs, such as Python's `shutil.move`: their requests equal those of an intended copy and removal.
The check also misses a source behind a symbolic link in the destination's mount, one whose mount does not answer within 5 s,
and, in a container, a relative one with an absolute link. A model that tested the fix found three more gaps, which are closed: `root_squash`,
absolute paths with such links, and nested mounts.

**Cost:** One read of `/proc` per removal. For `mv`, also one of its mount table.

**Test:** `TestNodeSelection/MoveOntoItselfThroughTwoMounts`, `MoveOntoItselfFromANestedMountOrInAContainer` and
`TestMoveOntoItselfFromARootSquashMountIsRefused`. `LibraryMoveOntoItselfThroughTwoMounts` is expected to fail.
