# operator-7: a full node that started first cost all history

**Found by:** an independent model that tested the operator's tools.

**Symptom:** One full storage node of six ran 20 s before the others. Every GC cycle discarded history, although the cluster was
over 90% free.

**Cause:** `getSpaceDeficits` pooled only the nodes that were up.

**Fix:** The filter is deleted. A node that is down but not out counts with its last report or its capacity, as it does for free
space.

**Cost:** None.

**Test:** `TestFullNodeThatRunsAloneCostsNoHistory`.
