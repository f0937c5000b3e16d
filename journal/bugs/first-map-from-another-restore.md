# A starting metadata node took the cluster map of another restore

- **Found by:** repeated runs of `TestLostMetadataNodeStopsBesideItsRestoredPeer`, which failed in 6 of 50 with 40 at once.
- **Symptom:** A lost node kept running beside its restored peer, and logged that it "was removed". Beside a restore drill, a
  node of the working cluster refused all calls of that cluster until its next restart.
- **Cause:** A starting node asks all `meta_addresses` for a map, and the first map binds its endpoint. Another restore at one of those
  addresses could answer before the node had replayed its own log, or before its peers had started.
- **Fix:** The request for the first map carries the cluster id of the Raft directory. Nodes with another id refuse it.
- **Rejected:** Binding by the membership file. It lies outside the data directory, which a restore replaces.
- **Cost:** One request field. Nodes of release 0.4.0 ignore it.
- **Test:** `TestMetadataNodeTakesNoMapFromATrialRestore`, which failed in 5 of 5 runs without the fix.
