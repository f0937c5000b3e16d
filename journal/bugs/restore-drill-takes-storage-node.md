# A restore drill took the storage nodes of a cluster that had been restored once

- **Found by:** a model that read the code.
- **Symptom:** A restarted storage node registered with a drill at one of its `meta_addresses`. It then refused the working
  cluster as replaced, and the drill's garbage collection had authority over its blocks.
- **Cause:** Only a process that had seen no restore compared the incarnations. Any other took the first answer that was not older than
  its record. The comparison also ignored the nodes that needed over 1 s to answer, and left the endpoint unbound if it found no conflict.
- **Fix:** All processes compare, and bind to the result. The 1 s starts once their known incarnation, or a majority of the addresses, has answered.
- **Limit:** A drill that is the only metadata to answer looks like a recovery ([runbooks-4](runbooks-4-lost-metadata-returns.md)).
- **Cost:** While neither has answered, an unresponsive address delays a start by up to 10 s.
- **Test:** `TestTrialRestoreTakesNoStorageNodeOfARestoredCluster`, which failed in 4 of 5 runs without the fix.
