# flaky: A fault could kill a mount during the setup of the recorder

**Found by:** a run of CI.

**Symptom:** `TestNodesStartWhileCutFromTheControlLeader` failed once under load, with no recorded operation.

**Cause:** The first fault followed the start of the recorder by as little as 1 s.

**Fix:** The harness waits for the first object of the workload.

**Cost:** None.

**Test:** That test. The race was not forced.
