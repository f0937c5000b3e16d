# restarted-job: A restarted job waited for the killed job's mapping

**Found by:** a rerun of all bug scripts.

**Symptom:** The script of mount-17 hung: while the killed job's mount was cut from storage, an open on another mount never
returned.

**Cause:** Lookups had begun to wait for a mapping's running save without a timeout. The Go test opened the file before the kill.

**Fix:** The lock of a save whose opener has exited names its version. An open with `O_TRUNC`, and a lookup of a newer version,
wait only 5 s, because that save will be dropped. Bounding every wait was rejected: readers would miss the slow save of a job that
ended normally.

**Cost:** A job that reads or calls `stat` first still waits until the outage ends.

**Test:** `TestConfirmedSaves/RestartedJobDoesNotWaitForAKilledMapping`.
