# core-10: a stalled log collector stopped the control loops

**Found by:** An independent model that tested the servers.

**Symptom:** No session expired and no storage node could register, while the node kept leading.

**Cause:** The control loops blocked in log calls.

**Fix:** The queue of core-1, in every daemon.

**Tests:** `TestNodesWorkWhileTheirLogsHang`.
