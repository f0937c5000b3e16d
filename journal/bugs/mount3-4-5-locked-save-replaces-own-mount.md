# A locked save undid a truncation or a write of its own mount (mount3-4 and 5)

- **Found by** an independent model that tested locks beside other opens.
- **Symptom:** a write under an `fcntl` lock brought back bytes that `truncate` had removed. A locked store undid another open's write to its page. Without the lock both gave `EIO`.
- **Cause:** both checks exempted locked saves, which the shard merges. But it merges only with other locked saves, and lets a mount replace its own.
- **Fix:** such a save is conditional, like any that the mount would refuse (`findRefusal`). It merges in the shard or by comparison, or gives `EIO`.
  A truncation between the saved size and the unsaved writes is an extension for the shard, so the mount refuses that save itself (`hasTruncatedWrites`).
- **Cost:** none without a conflict.
- **Tests:** `TestLockedMerges/LockedSaveUndoesNoTruncationOfItsMount`, `LockedSaveUndoesNoTruncationAboveTheSavedSize` and `LockedStoreUndoesNoWriteOfItsMount`.
