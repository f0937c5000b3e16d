# Ranks that empty, size and synchronize a new file get `EIO` (rw4-1, open)

- **Found by** a model tester. 0.6.0 has it too.
- **Symptom.** Two ranks on each of two mounts call `ftruncate(0)`, `ftruncate(size)` and `fsync` on a new file, and then write their own slots. Two ranks get `EIO`.
  With Open MPI's OMPIO the job aborts. ROMIO, and ranks that omit the first call, succeed.
- **Cause.** `dropsResizeLocked` takes the truncation of an empty base for a rewrite. `mergeResizes` would order it with its neighbour's, but only if no other mount has saved.
- **Failed attempt.** Not counting that truncation let every `fsync` succeed. The later `close` still failed in 17 of 24 orders, and MPI ignores that error: the job exited with 0
  and lacked slots. That is worse than the abort, so it was not kept.
- **Test.** `TestKnownBugsOfWriters/PresizingRanksOfANewFile`, expected to fail.
