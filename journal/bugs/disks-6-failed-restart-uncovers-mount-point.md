# A restart that failed at `read_ahead_size` uncovered the mount point

- **Found by** an independent model that tested disk and machine faults.
- **Symptom:** with a read-only /sys the start failed, and jobs saved to the local disk.
- **Cause:** the mount unmounted itself after it had replaced the dead one.
- **Fix:** nothing fails a start once the mount serves. It logs the error and keeps the default read-ahead.
- **Rejected:** stopping instead. Jobs may have opened files by then, and the machine would have no mount.
- **Cost:** none.
- **Test:** `TestRestartSurvivesAFailureToSetTheReadAhead`.
