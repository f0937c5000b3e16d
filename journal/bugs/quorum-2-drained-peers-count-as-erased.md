# quorum-2: `status` reported a lost majority in a working cluster

- **Found by:** an independent model that tested the loss of metadata majorities.
- **Symptom:** A node was down while it and both its peers were drained. After its return, `status` advised `node declare-lost`,
  which forked all groups from its outdated log and stopped the real replicas.
- **Cause:** As in [quorum-1](quorum-1-replaced-replica-continues.md). A drained node answers a probe as an emptied one does. The new
  voters send nothing to drained nodes, so that fix alone did not find them.
- **Fix:** A node without replicas, or with a replica that has no leader, probes all nodes of its cluster map. A replica that learns so that it
  is no voter announces itself to the voters, which have it deleted.
- **Rejected:** A stored record of regular removals. It would forbid continuing from an outdated replica that really is the last one.
- **Limit:** While no node of the newer configuration runs, the drained nodes still count as erased.
- **Cost:** Such a node sends two probes per second to each metadata node.
- **Test:** `TestReturningNodeReportsNoLostMajorityAfterAllPeersWereDrained`.
- **Second fix:** In that case `status` names the absent members and says to start them first, and `declare-lost` refuses
  (`TestDrainedPeersDoNotJustifyADeclaration`).
- **Third fix:** `status` still asserted the lost majority beside that advice. It now names the absent members first, and states the loss only for the case that
  their disks are lost too, which is true. The replica itself still cannot tell a drained node from an erased one.
