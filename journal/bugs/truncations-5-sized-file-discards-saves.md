# The save of a file that was only sized discards concurrent saves

- **Found by** an independent model that tested the fixes of truncations.
- **Symptom.** One mount created and sized a file, and closed it while others appended with `fsync`. Records were missing in 19 of 25 files.
- **Cause.** A pure extension counts as a save of locked ranges, so its merge is not conditional.
- **Fix.** The commit has a known version, so the shard refuses it unless it can merge it. The mount then repeats its own merge.
- **Cost.** Steady appenders delay that `close`, without a bound. Beside 12 mounts that appended with `fsync`, it took at most 0.5 s in 8 runs.
- **Test.** `TestSizeChangesBesideOtherOpens/SizedNewFileKeepsConcurrentAppends`.
