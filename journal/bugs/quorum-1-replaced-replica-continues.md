# quorum-1: `node declare-lost` continued from the replica of a replaced node

- **Found by:** an independent model that tested the loss of metadata majorities.
- **Symptom:** A node was replaced while it was down. Its two former peers then lost their disks, and it was started again. It
  continued all groups, and every later save vanished under a healthy `status`, although its successor was running with all commits.
- **Cause:** A replica asked only the voters of its own configuration. Those that knew of the replacement were erased.
- **Fix:** A probe reply names the nodes that have sent to its node in the last 60 ticks. A majority counts as lost only once all of those
  have answered too. The replaced replica then sees the newer configuration, in which it is no voter. `status` and `declare-lost` also
  call the nodes that are named so. Without that, the first attempt left the cluster down, because no command reached the successor.
- **Rejected:** Comparing positions in the command, whose list of nodes comes from the same outdated map.
- **Second fix:** A stopped successor is in the membership files of the erased nodes, which lie outside their data directories. Nodes
  now report those addresses, and `declare-lost` refuses while one neither answers nor is declared. An outdated map from the replaced node
  would overwrite that file, so a node keeps the addresses that a map lacks until the control leader has answered it. At first the check
  took a survivor's former address for an absent node (`TestDeclarationAcceptsASurvivorAtANewAddress`).
- **Limit:** If the former peers have lost that file too, or run an earlier build, the running metadata nodes have the state of a cluster
  in which no node was replaced, and whose recovery must succeed (`TestN6ReplacedReplicaWaitsForItsStoppedSuccessor`).
  A new node can then get the successor's id. In one run, the returning successor later took that id back and kept the new node out;
  `status` was unhealthy and named it, and no save after the recovery was lost.
- **Cost:** Two reply fields. A declaration has no effect while the survivor cannot reach a running metadata node, and must name every
  metadata node that is down.
- **Tests:** `TestN6ReplacedReplicaDoesNotContinueItsGroup`, `TestGroupsContinueFromTheSuccessorOfAReplacedNode`,
  `TestDeclarationWaitsForTheStoppedSuccessorOfAReplacedNode`.
- **Third fix:** [Storage nodes](../storage-nodes-as-witnesses.md) name the successor too, which closes that limit (`TestStorageNodesRevealTheSuccessorOfAReplacedNode`).
