# growth-2: `declare-lost` continues with an empty new shard, and GC deletes its files

**Found by:** An independent model that tested growth, backups and recovery.

**Symptom:** The target of a split continued from a replica that had missed the import. `status` and `fsck` exited with 0, files saved before any fault gave `ENOENT`, and GC deleted their blocks.

**Cause:** A shard without a record was initialized with the slots of the map, like a shard of a new cluster. The check for a lost split compares only slots.

**Fix:** The leader of a shard that a split has created proposes no slots. A complete import supplies them. Without one, the existing check stops the recovery and GC, and `status` asks for a backup. The source has deleted those slots, so the cluster has no copy from which to continue.

**Cost:** None. Replicas of 0.6.0 apply the entry alike.

**Test:** `TestLostImportStopsRecoveryAndGarbageCollection`.
