# growth-4: after `declare-lost`, the copy cleanup deletes a finished clone

**Found by:** An independent model that tested growth, backups and recovery.

**Symptom:** The parent's shard lost the clone's final rename. The cluster deleted the tree within 25 s, with later saves on intact shards.

**Cause:** The recovery ends all sessions, so the cleanup took the returned temporary name for abandoned.

**Fix:** The cleanup renames a copy whose session precedes the last recovery to `NAME.kept`. So does the repair of the tree with a temporary name that it restores, because snapshots omit such names. See [the design](../copy-cleanup.md).

**Cost:** A copy that was really incomplete at a recovery stays until someone removes it.

**Test:** `TestDeclaredLossKeepsCopyWhosePublicationIsLost`, `TestLostHalfOfAPublicationLeavesNoTemporaryName`.
