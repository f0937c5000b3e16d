# Persistent records, and the operations that must know them

Six bugs of 0.6.0 (growth-1 to 5, and 7) came from a record that a later feature added and an earlier operation ignored. This table
is the check for the next record. A cell with a test name was run; the others are from reading the code.

Backups, restores and Raft snapshots copy every key of a shard, at any size (`TestLargeRecordIsRestoredRebuiltSplitAndBackedUp`). A split
and a restore into more shards fail on a table without a rule (`IsKeyCopied`, `DivideRecord`). `declare-lost` and `fsck` have no such guard.

| Record | `declare-lost` | Split | GC | `fsck`, `status` | `erase` |
| --- | --- | --- | --- | --- | --- |
| Inodes, entries, partitions | Repaired (`TestDeclaredLossKeepsRenamesAtomic`) | By slot (`TestSplitsKeepEverything`) | Marked | Structure and blocks | Unlinks the file |
| Versions, pages, extended attributes | Follow their inode; numbers jump (`TestDeclaredLossReusesNoVersionNumber`) | By slot | Marked | Blocks (`TestFsckFindsLostBlocksOfHistory`) | Reclaims them |
| Former names, queues, history batches | Read by the repair | Copied, then pruned (`TestEraseAfterSplitsLeavesNoNameInAnySource`) | Reclaimed | Dangling items | Deletes them |
| Seal marks | Removed unless whole (`TestPartlyLostSealChangeLeavesTheTreeMutable`) | With the inode | None | **Not checked** | Not examined |
| Seal manifests | Removed with the seal | With the inode | Marked | Blocks (`TestSealedTreeWithLostManifestIsReadableAndReported`) | Not examined |
| Temporary names | Kept (`TestDeclaredLossKeepsCopyWhosePublicationIsLost`) | By slot | Ordinary files | Ordinary files | Ordinary files |
| Sessions, locks, holds | Ended (`TestDeclaredLossReusesNoInodeAndRefusesOldClients`) | Copied (`TestSplitsKeepLocksOpenFilesAndWriters`) | Holds are marked | Not checked | Reported as holders |
| Intents, decisions | Resolved before the repair | Drained before the freeze | None | Delay a finding | None |
| Quotas | Limits from an intact shard (`TestDeclaredLossKeepsTheLimitsOfAnIntactShard`) | Divided | None | Not checked | None |
| Snapshot series, mirrors | Roll back with their shard | By slot (`TestSplitKeepsCodedBlocksOfDeletedSnapshotTrees`) | Marked | Blocks (`TestLostSnapshotFailsFsckAndRestore`) | Reported as holders |
| Backup holds | Never released as abandoned. A possible loss suspends sweeps (`TestDeclaredLossKeepsTheBlocksOfALostBackup`) | Marks stay with the source | Marked | `backup list` shows `partial` | Reported as holders |
| Import of a split | Its loss stops the cluster (`TestLostImportStopsRecoveryAndGarbageCollection`) | | A cycle that spans a split is discarded | `status` names the loss | Waits for the split |
| Planned split | No second recovery (`TestPendingSplitCausesNoSecondRecovery`); the group of a lost plan is reused (`TestSplitReusesTheGroupOfALostPlan`) | Follows its source (`TestPendingSplitOutlastsItsFirstMembers`) | None | `status` has its replicas | Waits for it |
| Slot table | A mismatch stops the cluster (`TestLostSplitStopsRecoveryAndGarbageCollection`) | Changed by the commit | Stops at a mismatch | `status` names it | None |
| Limits, coding, certificates | Roll back with the control group; nodes report revocations again | None | None | None | None |

## Gaps

- A backup's marks are stored only on the shard that they describe, so the recovery cannot rebuild a lost hold. GC waits for `gc resume`.
- `fsck` does not find a seal that a recovery of 0.6.0 has broken. Its scans are not atomic, so a running `seal` looks the same.
- A split that only the control group has lost could be rebuilt from the shards' slot bitmaps. That was not tried.
