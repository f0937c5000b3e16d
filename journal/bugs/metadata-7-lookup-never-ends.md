# A lookup of a name that is often replaced never returned

- **Found by** an independent model that tested the metadata service.
- **Symptom.** With a round trip of 200 ms and 20 renames a second, `stat` ran until the writer stopped.
- **Cause.** The client read the entry, then the inode on another shard, and started over whenever that was unlinked.
- **Fix.** If the second attempt finds another unlinked inode, the lookup returns it as of before the unlink. The same inode twice still
  counts towards a dangling entry.
- **Cost.** None. The slowest of 30 calls then took 2.7 s.
- **Test.** `TestLookupEndsIfEveryTargetIsReplacedBeforeItIsRead`
