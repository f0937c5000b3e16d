# `restore` without `--at` can choose the wrong instant

- **Found by** a model's review of this journal.
- **Symptom.** Reproduced in two ways: a [delayed removal](flaky-restore-partly-reclaimed.md) split one `rm -r`, and a [recreated
  directory](clients-8-recreated-directory.md) hid a deletion. Both are fixed.
- **Remains.** No record tells a mistaken deletion from a deliberate one just before it, so the instant stays an inference, and each other
  deletion is reported with exit code 3. As the manual states, a file that its creator removed by name is not reported, extended attributes
  and quota limits are the last ones, hard links become separate files, and a clone is no snapshot. Changing those needs new features, and
  was not tried.
- **Test.** `TestRestoreUndoesDeletionWhoseRemovalWasDelayed`, `TestHistoryReachesEarlierDirectoriesOfAPath`
