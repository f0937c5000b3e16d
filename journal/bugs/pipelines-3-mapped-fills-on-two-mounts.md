# pipelines-3: mapped fills were lost if one of two mounts ran two workers

- **Found by** an independent model that tested pipelines.
- **Symptom.** A slow worker on mount A had a new file mapped. A worker on B saved, and then a second one on A. The slow worker's `msync` gave `EIO`.
- **Cause.** B's version prevented the mount's own merge, and `checkStoreConflictLocked` then refused the save without comparing any range.
- **Fix.** That refusal now applies only if the [merge by comparison](../disjoint-updates.md) fails. A write to the page of a saved mapping merges too.
- **Rejected.** Leaving the decision to the shard: it lets a save replace its own session's versions, so it would need a new field and format.
- **Cost.** Such a save reads the newest version's state, and the block lists of its ranges.
- **Tests.** `TestContract/Mount/MappedFillMergesAfterSavesOfBothMachines` and `RandomMappedWritersMerge`.
