# growth-1: one history batch makes a backup unrestorable, and a replica impossible to rebuild

**Found by:** An independent model that tested growth, backups and recovery.

**Symptom:** After a large deletion on a busy shard, `backup create` exited with 0 and `restore` failed at a message of 4.8 MB. `shard grow` never ended. Above 8 MiB, `backup create` failed, and a replaced metadata disk was never rebuilt.

**Cause:** A `Reclaim` entry stored up to 32,768 items as one value. Four paths copy a shard's keys, and each assumed that a value fits in one call or log entry.

**Fix:** From format 8, a `Reclaim` entry stops at 1 MiB. Independently, the Raft snapshot, the backup's read, the restore's write and the split's import carry a large value in parts, so existing clusters and files recover. The file's writer and reader share one limit.

**Rejected:** Rewriting large batches at the upgrade. A batch's key is a log index, so the parts have no free keys. It would also miss backup files, and the queue of postponed items, which grows with the number of open deleted files.

**Cost:** New fields in four messages. A split or a restore of such a record needs cluster version 8.

**Test:** `TestLargeRecordIsRestoredRebuiltSplitAndBackedUp`, `TestReclaimBoundsTheBytesOfAHistoryBatch`.
