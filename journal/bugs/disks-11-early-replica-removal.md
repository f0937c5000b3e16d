# disks-11: a power loss during a drain left a group without a leader

**Found by:** An independent model that tested disk faults.

**Symptom:** Three of four nodes were intact, and a shard elected no leader.

**Cause:** A removed replica deleted itself after 2 s, although the followers had not learned that its removal was committed and still needed its vote.

**Fix:** The leader logs a further, empty change after each removal. Only its commit releases the removed replica and ends the drain. The cost is one entry per removal.

**Tests:** `TestRemovedReplicaStaysWhileItsVoteMayBeNeeded`.
