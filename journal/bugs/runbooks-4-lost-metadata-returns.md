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

## Clients beside a drill

- **Symptom:** While the working metadata nodes were silent for 2 s, a command or a starting mount used a completed drill at a member's address.
- **Cause:** Only several answers were compared. The working cluster's storage nodes confirm a drill, because they name no later restore.
- **Fix:** If at most half of the addresses answer, a client uses a restore that it has no record of only if most storage nodes are up in it. Otherwise it
  probes again until its timeout. It uses existing calls, so servers of any release serve it.
- **Rejected:** That rule for storage nodes and administration commands, which must reach a real restore before any storage node has. Refusing
  sessions in the drill, which could then not be examined.
- **Cost:** None in a cluster that was never restored. In a restored one, such a client makes one `GetStatus` call, waits while half of the storage nodes are
  down, and can exceed its timeout by 12 s if there is no leader.
- **Test:** `TestClientsBesideATrialRestoreWaitForTheWorkingCluster`
- **Regression:** A model that tested this fix found that a mount with a `client.timeout` of at most 10 s never started in a healthy restored cluster if
  half of its addresses were silent. The probe used up the timeout, so `GetStatus` ran with an expired context. That timeout now ends only the probe
  and its repetition. A shorter probe would have favoured a drill (`TestLostMetadataNodeStopsBesideItsRestoredPeer`).
- **Open:** A client that gets no answer to its probe takes the first later one. Probing until a node answers would lock clients out of an overloaded cluster.
  Lost metadata nodes that return with lost storage nodes get the same messages as without a restore (`TestSaveIsRefusedByLostMetadataWithALostStorageNode`).
  `backup restore` cannot stop them either, because a drill beside a working cluster makes the same calls. A storage node that waits for its restored
  metadata could serve its record. That was not built: it would answer other calls with errors before it has opened its disks.

## A waiting command took a drill that missed one probe (rop-5)

- **Found by:** a model that tested the previous fix.
- **Symptom:** A drill paused for 3 s while commands waited beside it. `put` of empty files then exited with 0 and saved into the drill.
- **Cause:** A probe without any answer ended the wait, as it does at a command's start.
- **Fix:** After one refusal, such a probe repeats that refusal.
- **Cost:** None without a refusal.
- **Test:** `TestWaitingClientStillRefusesATrialRestoreThatMissesAProbe`
