# The fence of a lost lock misjudges orphans (open without fork events)

**Found by** the project's own notes, which had it as a caveat.

**Symptom.** A holder's orphan that a subreaper in its process group has adopted can still write. An unrelated process with a new
Unix session in the holder's cgroup gets `EIO`.

**Cause.** `/proc` shows only an orphan's present parent.

**Attempts.** Two stricter rules were considered, and neither was built. Fencing each later process of the holder's process group
refuses the other jobs of its script. Fencing each process that has the lock file open refuses the lock's waiters. An exact answer
needs the machine's fork events, for which a mount is not always privileged.

**Partly fixed.** If the orphan's parent had inherited the lock's descriptor, its exit records the orphan, as for
[realuse-5](realuse-5-background-descendant.md).

**Fixed with fork events.** The fence uses the fork records of realuse-5. It refuses a recorded descendant, and admits a process whose
recorded ancestry reaches one that is older than the holder. Without a record it infers as before, also for forks from before the mount's start.

**Tests.** `TestLockExclusion/LostLockFencesExactlyTheDescendantsOfItsHolder`. `TestOrphansWithoutForkEvents` is expected to fail.

## Proof of impossibility

The two runs in the proof of [realuse-5](realuse-5-background-descendant.md) apply with a lock holder in place of the writer: the orphan must be refused in
one and admitted in the other. They also apply to a fork while no process of the mount is running, because neither source reports past forks.

Checked against Linux's source by a second model.
