# locks-3: the end of a shared lock published half of a rewrite

**Found by** an independent model that tested the fixes of locks and databases.

**Symptom.** A process rewrote a file through one open, and took and released a shared lock through another. That saved the first.

**Cause.** The fix of review-5 saved all that the process had written, for any type of lock.

**Fix.** Without an exclusive range, only the descriptors that made lock calls are saved. This covers all three kinds of lock.

**Cost.** None known.

**Test.** `TestLockScope/EndOfASharedLockPublishesNoRewrite`.
