# A metadata node that was removed before its first replica added itself after a restart

- **Found by** an independent model that tested the fix of upgrades-2.
- **Symptom.** The node was active again, with replicas.
- **Cause.** That fix kept the node's id only in memory.
- **Fix.** The file `registered-node-id` in the data directory holds the id until the first replica does.
- **Cost.** One synchronous write per new node. Earlier releases ignore the file.
- **Test.** `TestMetadataNodeThatIsRemovedBeforeItsFirstReplicaStaysRemoved`
