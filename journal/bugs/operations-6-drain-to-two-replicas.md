# A drain left two metadata replicas

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** After the removal of a dead node, a running drain gave up the third replica of every group, and all commands exited with 0.
- **Cause:** Only the start of a drain checked the number of active nodes.
- **Fix:** While fewer than three nodes are active, draining nodes keep and accept replicas, and a running one cannot be removed.
- **Cost:** `node drain --wait` waits until a node is added.
- **Test:** `TestDrainPausesWhileFewerThanThreeNodesAreActive`.
