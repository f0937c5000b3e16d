# servers-2: `node declare-lost` lowered the map version

**Found by:** An independent model that tested the fixes of the servers.

**Symptom:** Saves after the declaration gave `EIO` on other mounts, and new clients could not save, under a healthy `status`.

**Cause:** Running processes kept the lost map, whose version was higher. Storage nodes that the surviving map lacked never registered again.

**Fix:** The recovery of servers-1 raises the map version. Each storage node then starts again within its process, and applies no recovered map before that, because its id may now belong to another node.

**Cost:** One restart of every storage node, and a repair pass.

**Tests:** `TestStorageNodesOfLostCommitsRegisterAgain`.
