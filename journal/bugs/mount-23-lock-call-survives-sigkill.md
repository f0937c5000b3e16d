# mount-23: SIGKILL did not end a lock call during an outage

**Found by** an independent model that tested the mount.

**Symptom.** Callers of `flock` and `lockf` were still running 15 s after SIGKILL.

**Cause.** A lock request to the shard cannot be cancelled, and the FUSE request waited for it.

**Fix.** The call runs detached, and undoes its grant if its caller was killed. The handle's release, and a later owner with the
same id, wait for it.

**Cost.** One goroutine per lock call.

**Test.** `TestKillEndsALockCallDuringAnOutage`.
