# runbooks-11: an added metadata node ran with the default settings

- **Found by:** an independent model that tested the runbooks.
- **Symptom:** When it led, a retention of 30 days became 24 hours, and deletions left no audit record.
- **Cause:** `vulcan join` wrote no `[meta]` section.
- **Fix:** It copies that of a running node, except `cache_size`. If none reports one, it writes `inherit = true`. Such a node asks
  its peers at its start and then four times a second, and restarts within its process once it has the section. Until then its
  retention is unlimited. It exits with an error if only nodes that cannot report the section answer.
- **Rejected:** Waiting for a peer before the start, which would block a restore onto machines that are all new.
- **Cost:** One key and one call. A join through nodes of 0.4.0, or of an earlier 0.5.0 build with only defaults, needs one upgraded node
  or a copied section. New machines that all joined offline keep history until space is low or the key is deleted. The first fix caused runbooks-14.
- **Test:** `TestJoiningMetadataNodeGetsTheSettingsOfTheCluster`, `TestJoinWithoutAControlLeaderCopiesTheSettings`,
  `TestNodeThatJoinedAStoppedClusterInheritsItsSettings`, `TestSettingsAreInheritedOnlyFromANodeThatKnowsThem`, `TestUnknownRetentionIsUnlimited`.
