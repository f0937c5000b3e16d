# core-1: a hung disk under one node's stderr stopped all saves

**Found by:** An independent model that tested the servers.

**Symptom:** Mounts lost their sessions, and `status` said that no node was up.

**Cause:** The Raft executor blocked in a log call, so the node never learned that it was deposed. It kept answering renewals and heartbeats, which the new leader therefore never got.

**Fix:** Log lines pass through a queue of 16 MiB, and a caller waits at most 100 ms for a hung output. Lines beyond the queue are dropped. A control leader whose executor has not ticked for 5 s refuses calls.

**Tests:** `TestNodesWorkWhileTheirLogsHang`, `TestHostReportsABlockedExecutor`.
