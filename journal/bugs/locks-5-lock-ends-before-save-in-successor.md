# locks-5: a stopping mount's lock ended before a save through its successor

**Found by** an independent model that tested the fixes of locks and databases.

**Symptom.** A job took an `fcntl` lock, the mount was restarted, and the job wrote a file and exited. The next holder read the
old data. Likewise the truncation of an SQLite journal stayed unsaved after the commit.

**Cause.** A mount ordered only its own working copies before an unlock, and the later opens were in the successor.

**Fix.** A stopping mount keeps an exiting process's lock until that process has closed all its files. Before an SQLite writer's
unlock, it calls `fsync` on the writer's descriptor of the journal, through `pidfd_getfd`.

A mount also stores a record of each killed process's delayed save, for which an exit, unlock or `close` waits in the other mounts.

A mapping without a descriptor is saved only after the exit. Its writeback therefore stores a record for which only that exit waits.
A record from the `close` on was rejected: it would keep the lock for as long as any child has the mapping.

**Limits.** An unlock misses the journal of a process that it may not inspect. Before Linux 6.16 an exit does not wait for its writeback.

**Cost.** In a stopping mount, a lookup and a scan of `/proc/PID/fd` per SQLite commit, and a scan of `/dev/shm` per unlock.

**Test.** `TestLockOfAStoppingMountEndsAfterSavesInItsSuccessor` and
`TestUnlockWaitsForSavesOfKilledDescendants`.

## Resolution in 0.6.0

The records are gone, because a killed process exits after its saves ([killed-jobs.md](../killed-jobs.md)). The lock can end before the save of a mapping without a
descriptor on another mount, on every kernel. The next holder's lookup of that file waits for the save, with the limits of mapping-after-close.
The unlock of an SQLite writer whose descriptors a stopping mount may not list gives `EIO`.
