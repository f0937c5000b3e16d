# A reclaimed directory stopped its shard's recovery

- **Found by** an independent model that tested the metadata service, as a lead from the code.
- **Symptom.** In a unit test, a directory was created across shards, removed and reclaimed before the intent of its creation was
  resolved. Every batch of resolutions with that intent then failed with `ESTALE`.
- **Cause.** The intent of a creation does not block the new inode, but its resolution expected the inode to exist.
- **Fix.** From format 3, the resolution skips such an inode.
- **Cost.** None.
- **Test.** `TestRecoveryResolvesTheCreationOfAReclaimedDirectory`
