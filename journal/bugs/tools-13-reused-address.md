# tools-13: `fsck` counted one copy twice

**Found by:** an independent model that tested the operator's tools.

**Symptom:** A new storage node at a dead node's address answered for both, so `fsck` and `info` passed files with two copies.

**Cause:** `Check` named no node.

**Fix:** The request has the node id, which the node verifies as it does for puts.

**Cost:** None.

**Test:** `TestCopyAtTheAddressOfADeadNodeCountsOnce`.
