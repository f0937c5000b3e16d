# review-2: a refused lock let another reader's lock mix versions

**Found by** an independent model that reviewed the design.

**Symptom.** A reader whose `flock` had given `EAGAIN` read `0000BBBB`.

**Cause.** That of mount-15: any lock call made a reader movable for good.

**Fix.** That of mount-15. A waiter that was moved and is then interrupted gets `ESTALE` instead of `EINTR`.

**Cost.** That of mount-15.

**Test.** `TestLockOwners/LockMovesNoOtherReader/refused`.
