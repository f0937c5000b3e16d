# servers-3: `node declare-lost` left the epoch below the fences

**Found by:** An independent model that tested the fixes of the servers.

**Symptom:** With four metadata nodes, most saves gave `EIO` under a healthy `status`.

**Cause:** The control group continued from a lagging replica, and most shards from a current one.

**Fix:** The recovery of servers-1 raises the epoch above that of every shard.

**Cost:** The recovery waits until every shard has a leader.

**Tests:** `TestDeclaredLossLeavesNoFenceAboveTheEpoch`.
