# core-2: a hung audit log failed unlinks and renames

**Found by:** An independent model that tested the servers.

**Symptom:** They gave `EIO` under a healthy status.

**Cause:** The record was written before the reply, without a timeout.

**Fix:** A reply waits until the running write is 1 s old. The record then stays in a queue of 16 MiB, beyond which it is reported as lost.

**Tests:** `TestHungAuditLogBlocksNoCall`.
