# recovery-1: `node declare-lost` kept half of a change across shards

**Found by:** An independent model that tested the recovery from lost disks.

**Symptom:** With four metadata nodes, 64 files were renamed while one node was down, and two other disks were then declared lost. Under a healthy `status`, 11 to 15 files had neither name, and as many had both. After the deletion of one such name, the other gave `EIO` and could not be deleted.

**Cause:** Each shard continues from its own newest replica. The recovery raised counters, but did not reconcile the shards. Links, removals, mkdir and splits had the same fault.

**Fix:** The recovery freezes the tree on all shards, lets them resolve their intents, scans them, and undoes the surviving parts (`meta/treerepair`). It links an unlinked inode again if necessary, so a file that was replaced by a lost one gets its name back.

From the code: a shard that continued from a replica which had missed the last recovery repeated that recovery's generation, and got no recovery. It now also compares the last recovery in its own log with the map's. Followers served reads before a recovery, and no longer do.

**Rejected or failed:**

- Completing a rename instead of undoing it. If the source's shard has lost the file's save too, that would put an empty file in place of a good one.
- Rolling all shards back to one instant, which discards intact commits.
- Telling a lost unlink from half of a rename by history alone. In 4 of 600 random histories a renamed file kept two names. An inode now records that one of its hard links was removed. That record alone was not enough: a lost unlink still cost a file another name in 12 of 100 random histories of format 4, where a link looked like a rename from its source directory, and in 17 of 100 of formats 2 and 3, which lack the record. The repair now also compares the `ctime` with the start of the name, and recognizes an early link by its missing source directory. None of 2,500 histories per format then lost a name.
- Keeping both names whenever the newer one has no source directory. A renamed file kept two in 2 of 600 histories.
- Taking any `ctime` up to the start of a name for a lost rename. An independent model that tested this fix showed that a link leaves such a `ctime` too, so the repair now requires a margin of 2 s (`TestLostLinkKeepsAnEarlierLink`, `TestLostUnlinkKeepsALaterLink`).

**Third fix:** That model also found that a lost unlink and the lost destination of a rename cancel out in the link count, so the scan did not select the file. Release 0.6.0 loads every file that has lost a hard link (`TestLostRenameAfterALostUnlinkIsUndone`).

**Limit:** Before format 4, a link followed by a lost unlink can leave the same records as two half-lost renames, once the file's former names have left history. No repair is right for both, so it keeps and logs both names. Release 0.5.0 undid the rename, which cost the link its only right name.

**Cost of that second fix:** Where a half-lost rename cannot be told from a lost unlink, the file keeps both names. That needs another name on another shard than the file's, and either format 2 or a file that has had hard links.

**Cost:** Fields and a command of format 3. All shards are unavailable for five passes over the entries or their history and two over the inodes. The control leader needs memory for all directories, as `fsck` does. Neither was measured on a large tree.

**Tests:** `TestDeclaredLossKeepsRenamesAtomic`, `TestPartlyLostChangeIsAtomic`, `TestRandomLossesAreRepaired`, `TestShardThatMissedARecoveryNeedsAnotherInTheSameGeneration`. `TestLostUnlinkOfFormat2KeepsTheOtherLink` and `TestLostUnlinkKeepsAllOtherLinks` cover hard links, and `TestLostUnlinkOfFormat2WithoutHistoryKeepsTheOtherLink` covers expired history.
