# replicas-2: mounts and storage nodes bound to a drill whose restore was unfinished

- **Found by:** an independent model that tested [the previous fix](restore-drill-takes-storage-node.md).
- **Symptom:** Restarted mounts had an empty root, and later recorded the drill as their cluster. Restarted storage nodes exited.
- **Cause:** Until the adoption, a drill has its own cluster id. Only incarnations of one id were compared, and otherwise the first answer won.
- **Fix:** A process compares the storage nodes that are up whenever its addresses serve more than one bootstrap id.
- **Cost:** A process that has seen no restore now waits, and logs why, if its addresses serve two working clusters.
- **Test:** `TestUnfinishedTrialRestoreTakesNoStorageNode`.
