# disks-3: the return of the intact node stopped the shards

**Found by:** An independent model that tested disk faults.

**Symptom:** A restored disk image formed a majority with a lagging node. When the intact node resumed, most groups stayed without a working leader, and `status` said "wait".

**Cause:** The rollback was undetected. The intact node's late report then deleted the old node's replicas, so every commit needed the intact node, whose committed entries conflicted with the leader's.

**Fix:** The high-water mark detects the image. A report suspends replicas and deletes none. A conflict is detected, kept and named, GC waits, and `vulcan node declare-lost` can return to either history.

**Remains:** a rollback of the whole machine while every witness is absent. [The design](../replica-verification.md) shows why no node can decide that case.

**Tests:** `TestN6ConflictIsDetectedAndTheGroupContinues`, `TestN6ConflictOutlastsASnapshotAndItsCommitsCanBeRestored`, and `TestRollbackOfAWholeMachineStopsGCAndIsNamed`, which marks the remaining case as an expected failure.

## Proof of impossibility

It assumes that any majority of intact disks must serve without an operator. Take the replicas A, B and C, with C down. In one run, A and B lose
power, and B and C return. In another, A and B first commit a rename, which reaches no storage node, and B's machine returns from an image
taken just before it. B, C and all storage nodes have the same bytes and receive the same messages in both runs. The first must serve
without A, so the second does too. No kernel behaviour is involved.

No other default path of `meta.high-water-mark` helps. If the data directory has its own volume, `/etc` is already outside its image. If it is on the
root volume, an image has every durable file of the machine, and `/run` does not survive the reboot.

Checked by a second model.

## Records of the storage nodes

Storage nodes record the control group's epoch. While a leader is behind those records and a witness is absent, it opens no session, and `status`
names the rollback (`TestStorageNodesRevealTheRollbackOfAMachine`). The log position was not used, because the elections and sessions of the
rolled-back group soon pass it, whereas the epoch stays while GC waits. The cost is one small synchronous write per storage node and GC cycle.

This covers only an image from before the last GC cycle, and GC must have been running. A session that the image knows continues on the old state.
