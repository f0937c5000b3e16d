# After a backup's restore, `erase --resume` destroyed the history of an unrelated file

- **Found by** an independent model that tested restores.
- **Symptom.** A file was created and erased after the backup. After `backup restore`, another file got its inode number and was deleted.
  `--resume` erased that file's history, and exited with 0.
- **Cause.** A receipt named its files by the cluster's ID and inode numbers, and a restored cluster reuses both.
- **Fix.** The receipt has the ID of the restore, which is random even for two restores of one backup. With another ID, `--resume` discards the numbers.
  It takes those of the files that had one of the paths before the erasure began, which the backup may have brought back, and those that the hashes identify.
  A receipt of 0.6.0 has no ID, so every restored cluster treats it that way.
- **Rejected.** Never reusing a number. Two restores of one backup share only the clock, and a counter from the clock exceeds the 20 bits that 32-bit programs
  leave it. That was [built](operator-11-restore-reuses-project-id.md) and [reverted](quota-8-restore-breaks-32-bit-stat.md), and would not help restored clusters.
  Refusing the receipt: a new erasure matches no file at a lost path, and can never be complete.
- **Failed first.** Taking every such file, whatever its number. A model tester showed that this erased a live file which had the path in the backup, and had moved away.
- **Cost.** Two optional fields. The command of 0.6.0 ignores them, and still has the bug.
- **Test.** `TestResumedErasureIdentifiesItsFilesAgainAfterEachRestore`

## What else names an inode outside the metadata

This list is from reading the code. `declare-lost` raises the inode counters, so only a restore matters.

| Where | After a restore |
| --- | --- |
| A pending erasure | Only its paths and hashes are read |
| A scope | It includes a [generation](quota-8-restore-breaks-32-bit-stat.md) |
| A mirror's snapshots | A push [detaches](storage3-1-push-expires-directory-lost-in-restore.md) them. Until then, `erase` can list a lost directory's snapshot as a holder, if it has a file with the same relative path |
| A mount's or a program's handles | The restored cluster refuses that process |
| A disk cache | It names blocks by hash |
| Audit records | Not changed: only their times tell two files with one number apart |
- **Regression (last3-2),** found by an independent model: a file that the resume leaves alone still counted as the match of its path, so an incomplete receipt became
  complete. The unmatched paths now stay. `TestResumedErasureStaysIncompleteForAPathThatMatchedNothing` shows it.
- **A complete receipt beside a returned file (operator4-1),** found by an independent model, also in 0.6.0. A file was replaced by a rename after the backup, and left
  history. The resume left it at the erased path, and the receipt was complete. The restored cluster cannot tell it from a file that had moved away, so it still
  stays, but each resume now reports it as a problem. It is no holder, which would stop the erasure of the listed files. That costs a search of the paths
  with each listing of holders, after a restore only. `TestResumedErasureKeepsFileThatHadItsPathOnlyInTheBackup` shows it.
