# A save's check of its copies counted garbage

- **Found by** a model that read the code. It was not shown on a running cluster.
- **Symptom:** a put bypasses a node that still has the same bytes from a deleted file. One of the put's three nodes then fails before `close`. The check counted the
  old copy as the third, and the node's sweep could delete it just afterwards. The confirmed block then had two copies until repair.
- **Cause:** only fragments were compared with a stamp.
- **Fix:** the caller passes the stamp of its last put or stamp of each block, and an older copy counts as absent. The restoration's put raises its stamp.
- **Rejected:** the client's highest epoch, as for fragments. After each new epoch, a save would have put all its earlier blocks again.
- **Cost:** none unless such a copy is met.
- **Test:** `TestB1CheckReplacesACopyThatIsOlderThanThePut`.
