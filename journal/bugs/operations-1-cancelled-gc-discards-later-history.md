# A cancelled `gc run --retention 0s` discarded later history

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** The command was cancelled while GC waited for a metadata node. When that returned, the history of all deletions since was discarded.
- **Cause:** The collector took the retention of the request before it blocked, and never asked whether the caller still ran.
- **Fix:** A cycle selects its retention after it has advanced the epoch, and uses a shorter one than the configured one only while a call requests
  it. Later deletions retire at or above its horizon.
- **Rejected:** A limit at the request's horizon. The epoch does not advance while GC waits, so later deletions are below that horizon too.
- **Cost:** A cycle that falls between two polls uses the configured retention, and the command needs another.
- **Test:** `TestEndedGCRequestKeepsLaterHistory`.
