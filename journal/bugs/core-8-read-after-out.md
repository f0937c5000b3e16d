# core-8: a waiting read failed once its nodes were out

**Found by:** an independent model that tested the core under faults.

**Symptom:** With three of six storage nodes down for 100 s, a read gave `EIO` after 63 s, although they returned intact.

**Cause:** Nodes that are out leave the list of holders, and all others answered that they had no copy.

**Fix:** That answer counts as an outage while any node is out and no audit has found all blocks elsewhere.

**Cost:** Reads of a file that is really lost wait until the operator removes those nodes.

**Test:** `TestAbsentBlockIsUnavailableWhileANodeThatIsOutMayHaveIt`.
