# history-4: `stat` returned an old mode after a pause of the mount

**Found by:** an independent model that tested recorded histories of calls under faults.

**Symptom:** After a pause of over 1 s, `stat` missed another mount's finished `chmod`.

**Cause:** The kernel keeps the first of two concurrent replies. The mount invalidated both only if the older was under 1 s old.

**Fix:** The timer is deleted. A reply to another thread counts as pending until that thread opens the node or the mount
invalidates it.

**Cost:** One more GETATTR for the first `stat` after most changes of attributes.

**Test:** `TestStatAfterAPauseOfTheMountSeesAFinishedChmod`.
