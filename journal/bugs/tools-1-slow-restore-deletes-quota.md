# A slow restore of a backup deleted quotas

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** A restore that lasted over 10 s exited with 0, and a project had lost its limit.
- **Cause:** The cleanup of orphaned quotas read half-imported shards, missed the project's directory, and retried its
  deletion until the shard accepted it.
- **Fix:** The cleanup does not run while the cluster has no storage node, which is exactly when a restore is possible.
- **Test:** `TestSlowRestoreKeepsQuotas`.
