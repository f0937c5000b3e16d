# Permissions and ACLs

## Problem

Release 0.3.0 had rules in three places, and they had diverged: the Go API kept set-uid on a write and could link a file
that it could not read. Without ACLs, `cp -a` of a private file with one named user left mode 0660, open to its group. A
mount in its own PID namespace took every caller to have no supplementary groups, so a member could read mode 0604.

## Where an ACL lives

| Option | Outcome |
| --- | --- |
| `FUSE_POSIX_ACL`, so that the kernel checks | It implies `default_permissions`: 7 RPCs for a deep `stat` instead of 1 (fuse-requests.md). The Go API would need the rules anyway |
| An ordinary extended attribute | Every open and every leased lookup would need a second call |
| **A field of `Attributes`** | Chosen. It travels with every lookup and lease, and costs nothing for a file without one. The limit of 128 entries keeps a listing page with two ACLs per entry near 2 MB |

The mode overrides the stored owner, mask and other entries. So `chmod` and inheritance never rewrite an ACL, and a
`chmod` from an old client cannot make the two disagree. The kernel passes ACL attributes to a mount in the initial user
namespace without `FUSE_POSIX_ACL` (`fuse_no_acl` in `fs/fuse/acl.c`).

A seeded test compares 1,000 random calls of four users with a local directory. With the kernel applying the umask it
failed at its seventh call, because a default ACL replaces the umask. The shard now applies the umask.

**The cost is `ls -l`.** It stopped asking for ACLs after the first `ENOTSUP`, and now walks each path twice. For 2,000
files, alternately on a loaded machine with coreutils 9.1: 1,559, 1,367 and 790 ms before, and 3,316, 2,292 and 1,134 ms
after. The attribute itself needs no RPC, but the second lookup must be linearizable too.

## Callers that /proc does not show

| Option | Outcome |
| --- | --- |
| Grant only what any set of groups would | Safe, but a member cannot read mode 0640. It remains the fallback |
| `kernel_permissions` in every PID namespace but the initial one | Right, but a container that holds both the mount and its jobs would pay a round trip per path component |
| **The same, only if the parent mount is shared** | Chosen: that is how a mount reaches processes outside its container |

Such callers all have thread id 0, so 0.3.0 gave each lookup a private node, and a second read of a 64 MiB reference
fetched all of it from the mount again. They now share a file's node until one needs a newer version.

Their read-write opens got separate nodes, so workers that filled a mapped matrix left 23 to 34 of 64 rows zero,
without an error. Giving all their lookups the node of the read-write opens, once one needed it, failed: readers that
landed there got `ESTALE`, and the whole-version checks fell from 17 to 11 of 18. A conditional save turned that loss
into `EIO`, but a child still read its parent's file without the unsaved bytes, and nothing identifies either process. Such a mount
now starts only read-only. A shared parent mount is only evidence, so each writable open with thread id 0 also gives `EPERM`.

## FIFOs

The kernel sends no request when it opens a FIFO. For a caller that lacks read or write permission, LOOKUP reads the flags
of the open from `/proc` and gives `EACCES`. Any other call, `O_PATH` included, gets a node with its own pipe. Reopening a
permitted descriptor through `/proc/self/fd` sends no request at all, so only the kernel could refuse it.

## NFS export

File handles contained node ids, which restarted at 1, so an old handle named another file. Stable handles would not have
been enough: nfs-ganesha keeps descriptors open, and a descriptor keeps its version. The mount therefore declines file
handles (`FUSE_NO_EXPORT_SUPPORT`, Linux 6.9). For older kernels node ids start at a random 63-bit number, and the mount
refuses ganesha's open of the root directory, after which ganesha 4.3 drops the export as it starts.
