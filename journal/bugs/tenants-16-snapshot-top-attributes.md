# The snapshot mount described private snapshots' top directories

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** Any user could list the attribute names and read the ACL.
- **Cause:** Only `Getattr` checked the caller.
- **Fix:** `Listxattr` and `Getxattr` check it too. What the kernel has cached stays visible: a lookup without the true owner and mode could make
  another user's concurrent permission check fail.
- **Cost:** A second access check per path through a top directory that has an ACL.
- **Test:** `TestSnapshotMountHidesTheTopOfAPrivateSnapshot`.
