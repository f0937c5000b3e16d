# A restore revives a released backup, whose blocks count as lost (open)

- **Found by:** an independent model that tested the fixes of backup and quotas.
- **Symptom:** After a backup rotation and a restore of the newer backup, `status` reports blocks without a copy.
  No file is damaged, and `backup list` shows the released backup.
- **Cause:** Since the fix of tools-17, a backup file has the holds of all backups at its creation. Storage nodes get one
  set of marks, and use it both to keep blocks and to find lost ones.
- **Fix:** None. `status` and the manual now say to release that backup again. A fix needs a second class of marks in
  the GC protocol, which was not tried so close to the release.
- **Rejected:** Restoring only the backup's own holds, which lets GC delete the blocks of unreleased backups again.
- **Test:** `TestRestoreAfterBackupRotationIsHealthy`, expected to fail.
