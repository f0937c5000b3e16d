# A metadata node that was removed before its first replica added itself again

- **Found by** an independent model that tested upgrades and the operator's tools.
- **Symptom.** Within 3 s of `node remove`, the node was active under a new id.
- **Cause.** A node stores its id only with its first replica, so its heartbeats looked like those of a new disk.
- **Fix.** Until then, the process reports the id that it has in the map. The leader refuses it if that node is removed. See commands-4 for restarts.
- **Cost.** One heartbeat field, which earlier releases ignore.
- **Test.** `TestMetadataNodeThatIsRemovedBeforeItsFirstReplicaStaysRemoved`
