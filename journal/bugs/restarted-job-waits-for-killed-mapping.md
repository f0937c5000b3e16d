# restarted-job: A restarted job waits for the killed job's mapping

**Found by:** a rerun of all bug scripts.

**Symptom:** The script of mount-17 hangs: while the killed job's mount is cut from storage, an open on another mount does not
return. Release 0.4.0 waited 5 s, and then lost the new job's output.

**Cause:** Lookups wait for a mapping's running save without a timeout. The Go test of mount-17 opens the file before the kill.

**Fix:** The bug is open. One attempt let an open with `O_TRUNC`, and a lookup of a newer version, pass the save of an opener that
had exited. The script passed, but an independent model broke it twice, and it was reverted. `O_TRUNC` commits no version, so the
old save could still land and cancel the truncation (mapping-2). A lookup saw only the obsolete lock, and missed the new job's own
save (mapping-1). Bounding every wait was rejected: readers would miss the slow save of a job that ended normally.

**Cost:** None.

**Test:** `TestConfirmedSaves/RestartedJobDoesNotWaitForAKilledMapping`, an expected failure.
