# After a backup's restore, a push expired the snapshots of a lost directory

- **Found by** an independent model that tested restores.
- **Symptom.** `run43` was created and pushed after the backup. After `backup restore`, `run44` got its inode number. The first push of `run44`
  relabelled the snapshots of `run43`, and `--keep` deleted that only copy.
- **Cause.** A root names its directory by the cluster's ID and the inode number, and a restored cluster reuses both.
- **Fix.** If a series' newest root is older than the restore, it belongs to the present inode only if the cluster's series has a snapshot or a push
  that is at least as old. Otherwise the push gives those roots a series number of their own, which no inode has.
- **Rejected.** Raising the inode counters at a restore, as `declare-lost` does. That does not help clusters that are restored already, and the same
  floor tells a shard whether it needs a recovery.
- **Cost.** If a directory had no snapshot at the backup, its snapshots from before the restore stay until `mirror delete`. Restoring an older backup,
  pushing, and then restoring a newer one can still confuse two directories.
- **Test.** `TestMirrorKeepsDirectoryWhoseInodeNumberIsReusedAfterARestore`
