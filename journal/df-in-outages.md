# `df` during a metadata outage

**Problem.** `df` waited 60 s and gave `EIO`, and so hid the machine's other file systems. Repeating the last `statfs` figures was not
sufficient: `df` first calls `stat` on each mount point, after a non-blocking open if the path is an argument.

| Option | Verdict |
| --- | --- |
| `stat` of the root fails after a few seconds | Rejected: `realpath` and `mkdir -p` call it, and would fail in an outage that they outlast today |
| It returns the last attributes | Rejected: a program that caches a listing by `mtime` would keep an outdated one |
| It returns them with the current time and the link count 1 | Chosen. Such a program lists again, and that call waits or fails |

**Result.** `df` took 7.3 s with two of three metadata nodes down: 4 s in `stat` and 3 s in `statfs`.

**Cost.** One `GetUsage` at the start of a mount. In an outage, the root's reported mode and owner can be outdated. No permission check uses
them, which is why a mount with `kernel_permissions` still waits. So does `df` of a path below the root.

**Test.** `TestFirstDfSucceedsDuringAMetadataOutage`.

## Proof of impossibility

The claim is that no reply gives the current mode and owner, or an error, without breaking one of two other promises.

1. While the root's shard is unreachable, the mount cannot know whether a client on the other side of a partition has changed them. A lease would have to
   outlast the outage, and block that client's `chmod` for as long.
2. `df` and `ls -ld` send the same request. In Linux 6.12, `stat(2)` asks for `STATX_BASIC_STATS`, for which `fuse_update_get_attr` calls `fuse_do_getattr`.
   `fuse_getattr_in` has no mask of fields, `fuse_attr_out` cannot mark one as unknown, and neither can `struct stat`.
3. So both get one of three results. If the call waits, `df` blocks for `client.timeout` per mount. If it fails after a few seconds, so do `realpath` and
   `mkdir -p` of every path in the mount, during an outage that all other calls outlast. Otherwise it has the last known values.

A site that prefers the first result sets `mount.kernel_permissions`.

Checked against Linux's source by a second model. It holds in 6.12: only a request for the birth time reaches `fuse_do_statx`, whose reply has a mask. The proof shows
a conflict with two other promises, not that no error could be returned.
