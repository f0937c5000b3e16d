# disks-3: the return of the intact node stopped the shards

**Found by:** An independent model that tested disk faults.

**Symptom:** A restored disk image formed a majority with a lagging node. When the intact node resumed, most groups stayed without a working leader, and `status` said "wait".

**Cause:** The rollback was undetected. The intact node's late report then deleted the old node's replicas, so every commit needed the intact node, whose committed entries conflicted with the leader's.

**Fix:** The high-water mark detects the image. A report suspends replicas and deletes none. A conflict is detected, kept and named, GC waits, and `vulcan node declare-lost` can return to either history.

**Remains:** a rollback of the whole machine while every witness is absent. [The design](../replica-verification.md) shows why no node can decide that case.

**Tests:** `TestN6ConflictIsDetectedAndTheGroupContinues`, `TestN6ConflictOutlastsASnapshotAndItsCommitsCanBeRestored`, and `TestRollbackOfAWholeMachineStopsGCAndIsNamed`, which marks the remaining case as an expected failure.
