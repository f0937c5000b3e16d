# saves-3: the first fix of connectors-5 let a stale cached path through

**Found by:** an independent model that tested the fixes.

**Symptom:** After a pause of the mount, an open overwrote a file of a directory that had been moved away.

**Cause:** That fix accepted the second request of a refused call. But after a refused revalidation the kernel repeats only that
LOOKUP, under the same stale parent.

**Fix:** The fix is reverted, so every request below an overdue entry that has moved is refused again. Instead, the mount confirms
a grant once its thread has exited or waits in another call, so that it does not become overdue without a pause. A thread that
computes without a system call after its LOOKUP, or that cannot be inspected and stays alive, can still cause `ESTALE` for some
seconds.

**Cost:** One inspection, and a short poll, per grant.

**Test:** `TestDelayedLookupReplyLeadsToNoMovedDirectory`, which delays one reply with strace. The older test of a paused mount passed
with the faulty fix.
