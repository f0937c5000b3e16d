# storage-16: one full node turned an outage into `ENOSPC`

**Found by:** an independent model that tested storage and garbage collection.

**Symptom:** With one of six nodes full and four restarting, `close` gave `ENOSPC` instead of waiting, and the save was lost.

**Cause:** At its deadline a put returned `NoSpace` if the last refusal had that kind.

**Fix:** It does so only if the full nodes alone leave fewer than three nodes or failure domains.

**Cost:** None.

**Test:** `TestOneFullNodeDoesNotTurnAnOutageIntoNoSpace`.
