# history-6: a new lock read the bytes of another process's lost lock

**Found by** an independent model that checked recorded histories.

**Symptom.** Under a valid lock, a bystander read a write that was never saved, and missed another mount's.

**Cause.** Users of `fcntl` locks share a working copy. The grant kept the bystander on it, although it had failed and could not
move.

**Fix.** At a grant, a handle without changes of its own leaves a copy that has failed, or whose session has expired. If it has
such changes, or the copy is mapped, the lock fails. A fenced process's refused write no longer fails the saves of other handles.

**Cost.** A descriptor whose save has failed can take no lock.

**Test.** `TestLostLockAffectsOnlyItsHolder`.
