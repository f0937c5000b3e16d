# A save kept an mtime from before another mount's read

- **Found by** a tester's history checker, 4 times in 1,091 saves beside starved leaders.
- **Symptom:** An output that was built from the old version looked newer than its input, so `make` would not rebuild it.
- **Cause:** A mount answers the leader's query with a report of its read, and then acknowledges it. It also acknowledged after that report had
  timed out in 750 ms, and the leader concluded that there had been no read.
- **Fix:** An acknowledgement carries the time of the latest read on that shard whose report has failed. The leader counts that as a read of the file.
  Withholding the acknowledgement instead would delay the recalls of all other keys. Both the mount and the leader need the fix.
- **Cost:** After such a failure, other files of that shard that were written earlier and that this mount may have read get the time of their save too.
- **Test:** `TestAcknowledgementOfAQueryStatesThatItsReportHasFailed` and `TestFailedReportOfALaterReadDropsTentativeMtime`. With the leader paused for 0.77 s during the close,
  6 of 12 outputs looked up to date before the fix, and none after it.
