# growth-3: after `declare-lost`, a removed seal returns

**Found by:** An independent model that tested growth, backups and recovery.

**Symptom:** The top directory's shard lost an `unseal`. Mounts then served the old manifest indefinitely, while the files below changed. The inverse left files immutable without a sealed root.

**Cause:** The repair of the tree ignored seals.

**Fix:** A seal survives only if its root is published, exactly the inodes below it have its mark, and the repair edits none of them. The repair removes every other mark. It compares a sum of hashes of the marked links with one of the entries of marked directories, so its memory does not grow with the tree.

**Rejected:** Removing all seals in every recovery, which would make intact trees writable. Freezing the thawed inodes again, which would keep a manifest that lacks their changes.

**Cost:** One more scan of the inodes if a seal is broken. That needs format 8, so such a recovery completes a pending upgrade.

**Test:** `TestPartlyLostSealChangeLeavesTheTreeMutable`, `TestRepairOfANameInASealedTreeRemovesTheSeal`, `TestSealSurvivesTheRepairOfItsRootsName`.
