# locks-6: two kinds of holder of a lost lock were not fenced

**Found by** an independent model that tested the fixes of locks and databases.

**Symptom.** A process whose child had taken an open file description lock overwrote the next holder's save. So did, after a crash
of the mount, a process whose `flock` only a mapping kept.

**Cause.** The opener counted as a holder only for `flock`. The successor looked for the locked file only among descriptors.

**Fix.** The opener counts for description locks too, and the successor also reads `/proc/PID/maps`.

**Cost.** One more read of `/proc` per process, while a crashed mount has records.

**Test.** `TestSuccessorFencesIndirectLockHolders`.
