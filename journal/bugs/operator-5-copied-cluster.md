# operator-5: a copied cluster joined its original

**Found by:** An independent model that tested the operator's procedures.

**Symptom:** The copy's storage nodes replaced the original's in the map, and deletions in the copy hit the original.

**Cause:** The copy's map and Raft configurations held the original's addresses, and a copy looks like a move.

**Fix:** A metadata node at a new address asks its old one, and those of the initial members if `meta_addresses` has none of the recorded addresses. It refuses to start if the original answers, and keeps asking until its groups have recorded the new addresses. An unreachable old address delays such a start by 2 s. A storage node registers at a new address only after 5 s without a heartbeat from its old one.

**Tests:** `TestCopiedClusterRefusesToStartBesideItsOriginal`, `TestCopiedStorageDiskDoesNotReplaceItsRunningOriginal`.
