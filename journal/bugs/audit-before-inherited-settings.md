# A node that had not inherited its settings yet answered deletions without an audit record

- **Found by:** one failure of `TestNodeThatJoinedAStoppedClusterInheritsItsSettings`.
- **Symptom:** The deletion of one file had no line. The node's log shows that it led four shards and restarted in that second.
- **Cause:** Such a node serves with the default settings until its next poll, up to 250 ms after a peer returns. The handover before its
  restart prolongs that by up to 18 s. The handover itself loses no record.
- **Fix:** The node keeps up to 16 MiB of records in memory, and appends them to the file once it knows of one.
- **Rejected:** Refusing calls until the settings are known, which would block a cluster of machines that are all new.
- **Test:** `TestDeletionBeforeTheSettingsAreKnownIsRecorded`.
