# After `declare-lost`, GC deleted the blocks of an unreleased backup

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** The surviving replicas had missed a backup. An automatic cycle deleted its blocks, and its restore gave only lost files.
- **Cause:** A hold exists only in the shards, and is rolled back with them.
- **Fix:** A recovery in which a shard has lost commits suspends the deletion of blocks until `vulcan gc resume`, unless an intact shard and complete
  holds show that none was lost. Cycles still reclaim metadata and audit. `status` warns, and `gc run` and `erase` fail with the reason.
- **Rejected:** Keeping only blocks with a stamp below the recovery: saving a lost file again raises the stamps of its blocks. Ending the suspension
  at the next backup: a nightly job would decide for the administrator. Recording backups on the storage nodes would avoid needless suspensions, but
  makes each backup depend on them. None was built.
- **Cost:** One more step in the runbook, before which no space is freed and no block becomes cold. A new map field, which a leader of 0.6.0 ignores.
- **Test:** `TestDeclaredLossKeepsTheBlocksOfALostBackup`, `TestResumedGCDeletesTheBlocksOfLostCommits`.
