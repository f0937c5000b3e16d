# `mv` of a file onto itself through two mounts deletes it

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** `mv /mount1/file /mount2/file` reports that it cannot open the source, and the file is gone.

**Cause:** The kernel gives each mount its own `st_dev`, so `mv` takes the two paths for different files. After `EXDEV` it unlinks the
destination, and then opens the source.

**Fix:** A removal gives `EBUSY` in two cases, whatever the program is:

- One of its arguments names the same entry through another Vulcan mount. A file must also be the last one that the thread has examined with `stat`.
- The thread has opened the file for reading, and another client's rewrite with the same size and first MiB has replaced it since, as in Python's `shutil.move`.

**Rejected:** Refusing `O_TRUNC` while the caller has the file open through another mount. Reading a file while rewriting it is what whole versions
allow. Recognizing `mv` by its name missed `cp --remove-destination`. Allowing the removal of the earlier argument would let `rm /A/file /B/file` succeed,
but also `rsync --remove-source-files /A/file /B/file`.

**Still open:** A program that has no such argument or calls no `stat`, and that removes the destination first. The first check also
misses a source behind a symbolic link in the destination's mount, one whose mount does not answer within 5 s,
and, in a container, a relative one with an absolute link. `vulcan restore` recovers the file.

**Cost:** One read of `/proc` per removal. If an argument has the removed name, also one of the mount table.

**Test:** `TestNodeSelection/MoveOntoItselfThroughTwoMounts`, `MoveOntoItselfFromANestedMountOrInAContainer`,
`LibraryMoveOntoItselfThroughTwoMounts` and `TestMoveOntoItselfFromARootSquashMountIsRefused`.

## Proof of impossibility

This covers programs whose paths are not arguments. `generic_fillattr` and `fuse_fillattr` take `st_dev` from the superblock, and each connection has its own.
`do_renameat2` gives `EXDEV` before it looks up either last component. So the mounts receive the same requests as from a program that
examines a file through one mount, and intends to remove it through the other. That removal must succeed.

Checked against Linux's source by a second model.

## Later change

`resolveDirectory` follows the links of an argument, and reads those of its own mount from the metadata service. A timeout gives `EBUSY`.
That alone failed its test, because a link in the path of a `stat` replaces the last examined file. A thread that has examined a link is now always checked.
Programs without such an argument or without a `stat` remain.

## Proof of impossibility for a program with the argument

This covers a program that has the source as an argument, but whose last `stat` is not that of the destination. Compare two programs with the same
command line, `program /A/file`, which make the same calls up to `unlink("/B/file")`. One intends to remove the file, as a script does that deletes
an outdated output by a relative path (`RemovalsThatAreNoMovesSucceed`). The other then opens `/A/file` to copy it. Up to the UNLINK, both mounts and
`/proc` show the same, and `do_unlinkat` returns only after the reply. The removal must be durable by then, and linearizable, so the later open must
give `ENOENT`. No reply is right for both. An error for both would refuse every removal through one mount by a program that names the file through another.
The mount accepts that only after the `stat` with which `mv` and `cp` compare the two files, because there the kernel's `st_dev` has misled the program.

A second model checked this proof. It holds.
