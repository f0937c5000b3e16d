# operator-8: a grown cluster did not come back from a power loss

**Found by:** An independent model that tested the operator's procedures.

**Symptom:** After growth from 3 to 6 metadata nodes and a restart, no process found the control group, and `status` advised a restore.

**Cause:** The control group had left the initial members, which asked only each other for a map. A node without a map called itself a node without data.

**Fix:** The membership file keeps the addresses of all metadata nodes. A node with data asks those, and the members of its groups, for its first map. Storing the whole map was rejected, because a stored map would outrank that of a restored cluster.

**Tests:** `TestGrownClusterRestartsWithItsOldConfiguration`.
