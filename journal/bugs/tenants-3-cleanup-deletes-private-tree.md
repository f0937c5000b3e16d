# tenants-3: the cleanup of copies deletes another user's private tree

**Found by:** An independent model that tested the separation of users and projects.

**Symptom:** A user renamed another's finished clone twice, to temporary names, and ended the session. The cluster deleted the tree as root.

**Cause:** Any rename between temporary names recorded a copy, because the cleanup renames that way.

**Fix:** Only a rename with `takes_over_copy` records a name, and it applies only to an entry that a copy created under a temporary name. See [the design](../copy-cleanup.md).

**Cost:** Format 8. The cleanup waits while the cluster version is lower.

**Test:** `TestCleanupIgnoresPublishedCloneWithTemporaryName`, `TestOnlyAnUnpublishedCopyCanBeTakenOver`.
