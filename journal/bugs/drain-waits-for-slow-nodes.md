# A drain did not finish beside slow storage nodes

- **Found by** a model tester, before the release.
- **Symptom:** Under load beside starved storage nodes, a node was added and another drained. `node remove` was refused for over 100 s in 3 of 4 runs, instead of 3 to 8 s.
- **Cause:** Each page of the rebalancing round [waited up to 20 s](../slow-storage-nodes.md#handoffs) for a slow node. A drain needs that round on every node.
  A node runs one pass at a time, so the wait could also delay the repair of missing copies.
- **Fix:** The wait is deleted. Only the start of a postponed handoff depends on slow nodes.
- **Test:** `TestPassDoesNotWaitForASlowOwner`. In two runs of the scenario after the fix, 13 removals took 5 to 12 s, at a load average of 80 to 150 on 32 cores.
