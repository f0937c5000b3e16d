# Killed workers with many inherited locks took over 20 s to exit

- **Found by** an independent model that tested recent fixes of the mount. Release 0.4.0 took under 0.5 s.
- **Symptom:** 18 workers that had inherited 36 locked files took 3 to 32 s to exit, and up to 267 s of the mount's CPU time.
- **Cause:** each `FLUSH` started its own poll of `/proc` for the end of that exit, and those polls delayed the remaining `FLUSH` requests.
- **Fix:** all descriptors of one exit share one poll. That case takes 0.3 s and 2 s of CPU time.
- **Remains:** after the exit, each descriptor still lists the machine's save records. With 200 files and 2,000 entries in `/dev/shm`, it took 33 s.
- **Test:** `TestKilledWorkersWithInheritedLocksTakeBoundedCPUTime`.
  `TestKilledWorkersListTheSaveRecordsOncePerExit`, an expected failure, counts the remaining listings.

## Resolution in 0.6.0

There are no save records left to list ([killed-jobs.md](../killed-jobs.md)). The test is now
`TestKilledWorkersDoNotListTheHolderRecordsForEachFile`.
