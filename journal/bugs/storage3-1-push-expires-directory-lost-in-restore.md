# After a backup's restore, a push expired the snapshots of a lost directory

- **Found by** an independent model that tested restores.
- **Symptom.** `run43` was created and pushed after the backup. After `backup restore`, `run44` got its inode number. The first push of `run44`
  relabelled the snapshots of `run43`, and `--keep` deleted that only copy.
- **Cause.** A root names its directory by the cluster's ID and the inode number, and a restored cluster reuses both.
- **Fix.** If a series' newest root is older than the restore, it belongs to the present inode only if the cluster's series has a snapshot or a push
  that is at least as old. Otherwise the push gives those roots a series number of their own, which no inode has.
- **Rejected.** Raising the inode counters at a restore, as `declare-lost` does. That does not help clusters that are restored already, and the same
  floor tells a shard whether it needs a recovery.
- **Cost.** If a directory had no snapshot at the backup, its snapshots from before the restore stay until `mirror delete`.
- **Test.** `TestMirrorKeepsDirectoryWhoseInodeNumberIsReusedAfterARestore`

## An older backup, a push, and then a newer backup

- **Cause.** The newer backup's directory is older than the roots that the other restore has pushed with its number, so it passed the test of age.
- **Fix.** The roots are the directory's if one has the time of one of its snapshots or pushes. Its age counts only for roots with its own path.
- **Rejected.** Requiring a common time always. After any restore, `--keep` would then leave the snapshots of every directory whose common one has expired.
  A random ID in each series would be exact, but changes the stored format, and existing roots lack it.
- **Cost.** If a directory was renamed after the backup, and pushed until the common snapshot expired, those snapshots stay under that path until
  `mirror delete`. Two directories with both one number and one path count as one,
  as if the first had been deleted there. Older commands still have the bug.
- **Test.** `TestMirrorKeepsDirectoryWhoseInodeNumberANewerBackupHas`

## `erase` missed such snapshots (rop-1)

- **Found by** a model that tested the fix above. `erase` reported completion, although a detached snapshot of the same, renamed directory had another version of the file.
- **Fix.** `erase` also searches a detached root as a snapshot of its former inode number, which its ID has.
- **Cost.** If another directory has reused that number, and both have a file at the same relative path, `erase` lists the lost directory's snapshot too, as 0.6.0 does.
  It deletes no snapshot itself. A root that was adopted before it was detached has another cluster's number in its ID, and is searched only by its path.
- **Test.** `TestErasureSearchesMirrorUnderAPathThatARestoreHasUndone`
