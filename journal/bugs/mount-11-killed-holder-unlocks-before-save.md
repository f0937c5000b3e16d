# The lock of a killed process ended before its other files were saved

- **Found by** an independent model that tested the mount.
- **Symptom:** a ledger under `flock` on a lock file got the entries 1, 2, 2.
- **Cause:** a killed process exits without waiting for its saves, and the unlock waited only for those of the locked file.
- **Fix:** the close of the locked file includes the process's other saves, and RELEASE waits for that work. A process that ends a lock also waits for the saves of its killed descendants, because a wrapper may hold the lock. A killed holder saves the files of all killed writers, because one signal may have ended its children too.
- **Rejected:** matching by lock owner, whose id the next process reuses; and waiting for all orphaned saves, with which one outage would block unrelated unlocks.
- **Test:** `TestLocksEndAfterTheSavesOfAnExit`.
