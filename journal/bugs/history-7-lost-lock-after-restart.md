# history-7: a lock holder was not fenced after its mount restarted

**Found by** an independent model that checked recorded histories.

**Symptom.** A job's mount was killed and restarted. The job then overwrote the next holder's update, and both exited with 0.

**Cause.** The record of holders was only in the memory of the dead process.

**Fix.** Each holder has an empty file in `/dev/shm` whose name is its record. A successor fences the holder and its descendants
while one of them has the old descriptor. If the predecessor still runs, the successor asks the shard whether the lock exists.
`/proc` alone does not suffice, because the kernel keeps no record of FUSE locks.

**Cost.** One file per holder. A writable mount that cannot create it refuses locks with `ENOLCK`. Holders of a 0.4.0 mount have
no records, and a successor with another `/dev/shm` or PID namespace finds none.

**Test.** `TestSuccessorOfAKilledMountFencesItsLockHolders`, `TestSuccessorOfAStoppingMountFencesOnlyLostLocks`.
