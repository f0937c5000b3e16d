# servers-6: GC deleted the blocks of conflicting commits once their node stopped

**Found by:** An independent model that tested the fixes of the servers.

**Symptom:** After the documented return to those commits, all their files gave `EIO`.

**Cause:** A replica saw no conflict in a peer with a higher commit index, and took it as a witness.

**Fix:** A commit with a higher index but a lower term is a conflict. That alone failed with five replicas: a replica that had voted without witnesses counted as witnessed once it was verified as an old one. It now keeps asking.

**Cost:** None.

**Tests:** `TestN6LongerLostHistoryStopsGCAfterItsNodeStops`.
