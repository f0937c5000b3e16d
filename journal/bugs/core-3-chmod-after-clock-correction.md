# A mount ignored a `chmod` after the cluster time was corrected

- **Found by** an independent model that tested the core.
- **Symptom.** After a backward correction of 20 s, a mount kept showing mode 0666, and let any user open a 0600 file.
- **Cause.** Clients ordered the states of an inode by ctime, and a shard lowers a ctime that is in the future. The client accepted the
  lower one only while its known ctime was still in the future.
- **Fix.** From format 3 an inode has `change_count`, which clients compare before the ctime. The guess from the clock is deleted.
- **Rejected.** Counting only the corrections: the combined ctime of a split directory also falls when only a partition is corrected.
- **Cost.** About 3 bytes per inode. Mounts of release 0.4.0 keep the bug.
- **Tests.** `TestChangeCountIncreasesWhenTheCtimeIsLowered`, `TestChmodThatLowersTheCtimeIsObserved`
