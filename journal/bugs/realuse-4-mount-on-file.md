# realuse-4: a mount on top of a file was detached

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** After `mount --bind job image`, a writable or `O_PATH` open of `image` used the covered file. So did `bwrap --bind`.

**Cause:** Such a LOOKUP returned another node. `fuse_dentry_revalidate` then reports the dentry invalid, and the kernel detaches
its mounts in every namespace.

**Fix:** The mount remembers the node of each name. Before it returns another, it reads the caller's mount table, and keeps the
node if the name is covered there, also for a new version. For read-only lookups of an unchanged file it also reads the tables of
the namespaces that have mounted on the name or opened it with `O_PATH`. Still open: a writable open, or a lookup of a new
version, from outside the mounting namespace detaches the mount. Keeping the node then would give that writer the page cache of
other readers, which breaks whole versions.

**Cost:** One read of the mount table for each change of node by a caller in another mount namespace.

**Test:** `TestKernelIdentity/MountOnAFile*`, of which `MountOnAFileAfterASaveFromAnotherNamespace` is expected to fail.

**Failed attempt:** Always keeping the node, and serving outside opens like those of a bind-mounted file. Beside a reader of the old version,
`stat` then gave the old size after a save, and a new reader got `ESTALE`. Three cases of `TestKernelIdentity` failed.

## Proof of impossibility

This covers a covered file that has a reader of an older version. That reader can map it, so a new reader or writer needs another inode under the
same name, as [realuse-6](realuse-6-deleted-suffix.md) shows. `lookup_fast` replaces a dentry only through `d_invalidate`, which calls `detach_mounts`.
So the mount can only detach the cover or refuse the open. It detaches, because a refusal would let any user with a mount namespace
block a file for the whole machine. The proof does not cover a file without other opens.

Checked against Linux's source by a second model.

## Later change

The lookup now gives `ENOMEM` and logs the file, and the test expects that. A blocked file is visible, and a misdirected write is not.

A second model tested that change, and found three faults, which `TestFileMounts` covers. `umount` itself got `ENOMEM`. A bind mount of
`/x/config` on `/config` in a `chroot` on another file system counted as a cover of its source. A mount that remained only in a copy of its
namespace was still detached. Still open: a mount that an uninspected call makes, or one through a descriptor without `O_PATH`.

Those two are fixed. `do_loopback`, `do_add_mount` and `do_move_mount` accept only a target in the caller's own namespace (`check_mnt`), and a descriptor keeps the
mount of its open. So each open, and each LOOKUP by an uninspected call, records its namespace unless that is the mount's own. Before a change of
node, the mount reads the tables of those namespaces and polls its own. For a namespace that has ended, one later scan of all processes serves
all of its files. The cost is one `readlink` per open. `MountThroughAFileDescriptorSurvivesAnOutsideWriter` tests it.

## Proof of impossibility for an invisible mount

This covers a mount in a namespace of which the mount's `/proc` shows no process. `mount` sends the same LOOKUP as `stat`, or none, and no request
or notification reports `d_mountpoint`: `fuse_reverse_inval_entry` tests it only after `d_invalidate` has detached the mounts. So the runs with and
without the mount are the same. By the first proof, a new version needs a new dentry. Only `ENOMEM` for every rewrite of a file that such a caller has
looked up would keep the mount.

A second model checked this against Linux 6.12. It holds: no notification combines `FUSE_EXPIRE_ONLY` with the test of `d_mountpoint`.
