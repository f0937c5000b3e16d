# tools-5: one kill during a drain stopped all saves

**Found by:** an independent model that tested the operator's tools.

**Symptom:** With four storage nodes, one draining and one killed, `put` failed after 60 s although three nodes were up.

**Cause:** A draining node has no weight, so it is no candidate of any put.

**Fix:** While fewer than three active nodes are up, the control leader gives draining nodes their weight back. Adding them as
fallback candidates, as proposed, would let blocks reach a node that already counts as drained.

**Cost:** Saves wait for `storage_down_timeout`, and repair copies blocks back to the draining node.

**Test:** `TestDrainPausesWhileFewerThanThreeOtherNodesAreUp`.
