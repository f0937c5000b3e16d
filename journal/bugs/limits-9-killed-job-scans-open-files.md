# A killed job with many `O_RDWR` files took minutes to exit

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** With 19,000 unsaved files the exit took 221 s.
- **Cause:** `isInClaimedDatabase` scanned all open files of the mount for each of them.
- **Fix:** One scan lists the process's claimed shared memories for all its files. The reproduction, with its set-up, then took 24 s.
- **Cost:** None.
- **Test:** None for the duration, which would be an assertion on speed. `TestKilledSQLiteWriterKeepsItsCommitsThroughALongOutage` covers the result
  of the scan.
