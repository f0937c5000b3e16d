# The cluster did not recover if the control group lost a complete split (K114)

**Found by:** a model that tested declared losses after shard growth.

**Symptom:** after `node declare-lost`, the shards had all files, but `status` said to restore a backup.

**Cause:** the control group continued from a replica that predated the split. The recovery compares each shard's slots with the map, and stops at a difference.

**Fix:** after a failed recovery, the control leader asks the leaders of all groups that any node reports for their slots. If these have every slot exactly once, it adds the missing shards to the map.

**Still open:** a shard that has lost the split itself. If the new shard has lost its import, those files exist nowhere. If the source has, two shards have the same slots.
A split that was running at the loss also prevents the repair, because its target does not answer.

**Cost:** none outside a recovery.

**Tests:** `TestRecoveryRestoresSplitsThatOnlyTheControlGroupLost`, which replaces a test that asserted the stop, and `TestRestoreSplitsNeedsEverySlotExactlyOnce`.
`TestLostImportStopsRecoveryAndGarbageCollection` still asserts the stop.
