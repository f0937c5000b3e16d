# mount-21: a refused shared lock made a locked save discard others

**Found by** an independent model that tested the mount.

**Symptom.** After `EAGAIN` for a shared lock on the whole file, the save of a locked record undid another mount's record.

**Cause.** The call was recorded before it was sent, which removed the exclusive range, and a refusal did not restore that.

**Fix.** A call is recorded after its answer, and only if it was granted or timed out. A grant whose refresh fails now releases
only what it added; it used to release the owner's earlier locks in that range too.

**Cost.** None.

**Test.** `TestLockOwners/RefusedSharedLockKeepsExclusiveRanges`, `TestLockOwners/FailedGrantKeepsEarlierLocks`.
