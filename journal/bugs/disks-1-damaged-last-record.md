# disks-1: one flipped bit after a crash undid an fsync

**Found by:** An independent model that tested disk faults.

**Symptom:** All three metadata nodes were killed, one lagged by a save, and one had a flipped bit in its last record. After their start the save was gone, under a healthy status.

**Cause:** The invalid record counted as torn. The replica computed a vote floor from its peers' replies, but applied it only in a copied directory.

**Fix:** The floor applies at every start. An invalid last record makes the replicas wait for witnesses. [The design](../replica-verification.md) has the cost.

**Tests:** `TestN6RestartElectsNoLogBelowAnAnsweringPeer`, `TestN6DamagedLastRecordDoesNotVote`.
