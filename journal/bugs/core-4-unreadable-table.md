# core-4: an unreadable sector on one metadata node made files give EIO

**Found by:** An independent model that tested the servers.

**Symptom:** The node kept leading and logged nothing, under a healthy status.

**Cause:** Pebble reports a failed read only to the reader, whose client took the error as final.

**Fix:** A failed read of a table stops the node, as a failed write does, and the client asks another replica. Rebuilding the node automatically was rejected: a passing fault of shared storage could empty a majority.

**Tests:** `TestUnreadableTableStopsTheHostAndLetsItsClientRetry`.
