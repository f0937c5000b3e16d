# history-5: `link` gave `ENOENT` for an existing file

**Found by:** an independent model that tested recorded histories of calls under faults.

**Symptom:** After another mount's `ln first second` and a local `unlink first`, `ln second third` failed.

**Cause:** An invalidation makes the kernel discard the LOOKUP's attributes. `unlink` then lowered a stale link count to 0, which
`vfs_link` refuses.

**Fix:** Each node has a lower bound of the kernel's count. If that is 0, the LOOKUP of a `link` gets a new node. The LOOKUP of a
`link` or `execve` is not invalidated, because those use the stored mode and owner.

**Cost:** None.

**Test:** `TestKernelIdentity/LinkAfterUnlinkOfTheOnlyKnownName`.
