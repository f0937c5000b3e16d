# runbooks-4: processes joined lost metadata nodes that returned after a restore

- **Found by:** an independent model that tested the runbooks.
- **Symptom:** After a restart, a mount read the version from before the restore, and its confirmed save went to the old
  metadata.
- **Cause:** Both sets of metadata have one cluster id, and a starting process bound to whichever answered first.
- **Fix:** The map has the time of the last restore. Storage nodes and mounts record it beside their credentials, and
  bind to no earlier metadata. Commands and Go programs with those credentials fail with an error instead of using it.
  A metadata node exits if a peer in its map serves later metadata to most of its storage nodes
  ([why](restore-drill-stops-cluster.md)).
- **Rejected:** Letting a storage node's word stop metadata nodes. Ordering by map version, which the restore of an
  older backup can lower. Letting commands write the record (not built): to an administrator's command, a drill followed by the working cluster
  looks like a restore followed by the lost one, so each drill would lock that administrator out.
- **Cost:** A field of format 3. In a restored cluster, a storage node opens its disks only once a metadata node answers.
- **Limit:** A process without a record that reaches only lost nodes cannot recognize them
  (`TestCommandIgnoresLostMetadataWhileTheRestoredIsDown`). It receives the same messages as without any restore.
  The runbook therefore replaces their addresses in `meta_addresses`.
- **Found by a model that tested the check in commands:** Under umask 077, other users could not read the record, so their commands
  failed. Its mode is now set explicitly.
- **Second fix:** `status` and `node list` fetched no map, so they ignored the record, and a command that reached two restores took the first answer.
  All commands and Go programs now compare them as a mount does. That costs a connection to each address, and 250 ms while one is unresponsive, or at most 2 s.
- **Tests:** `TestLostMetadataNodeThatReturnsAfterARestoreIsNotUsed`, `TestLostMetadataNodeStopsBesideItsRestoredPeer`,
  `TestCommandBesideATrialRestoreUsesTheWorkingCluster`.
- **Third fix:** [Storage nodes](../storage-nodes-as-witnesses.md) must confirm the metadata before it opens a session, which covers a process without a record
  (`TestStorageNodesRevealThatMetadataWasReplaced`, `TestMinorityOfStorageNodesRevealsThatMetadataWasReplaced`).
