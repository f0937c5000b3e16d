# The snapshot mount described private snapshots' top directories

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** Any user could list the attribute names and read the ACL.
- **Cause:** Only `Getattr` checked the caller.
- **Fix:** `Listxattr` and `Getxattr` check it too. What the kernel had cached stayed visible: a lookup without the true owner and mode could make
  another user's concurrent permission check fail.
- **Second fix:** `Lookup` itself checks a caller whose system call may need no further request (`statx` with `AT_STATX_DONT_SYNC`, `O_PATH`, or an
  unknown call). If the kernel has the name, the refusal is `ENOMEM`, because `EACCES` would drop the dentry and break other users' `getcwd`.
- **Rejected:** A check in the `Getattr` of the series directory. It admits whoever may enter any one snapshot of the series.
- **Cost:** A second access check per path through a top directory that has an ACL. One inspection of the caller per path, except for root.
- **Test:** `TestSnapshotMountHidesTheTopOfAPrivateSnapshot`.
- **Gap in that fix,** found by an independent model: `fstatat` accepts `AT_STATX_DONT_SYNC` too, and still revealed the attributes. It now counts like `statx`, in the same test.
