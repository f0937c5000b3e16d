# A push recorded the snapshot of a deleted directory under its former path

- **Found by** an independent model that tested the fixes of mirrors.
- **Symptom:** `/runs` was pushed, renamed to `/runs-2025`, snapshotted and deleted. `mirror push /runs-2025` recorded the snapshot under `/runs`. It
  stays restorable by name.
- **Cause:** since the fix of connectors2-1, the target's path of a deleted directory counts, and not the cluster's.
- **Fix:** a push takes the path at which [history](connectors2-1-4-10-mirror-of-renamed-directory.md) says that the directory was deleted. If that
  has expired, the former path stays, and `--keep` leaves the snapshots.
- **Rejected:** preferring the cluster's path when it has a newer snapshot. An unpushed snapshot from before a rename would return an archive to the
  path whose `--keep` expires it.
- **Test:** `TestMirrorExpiresOnlyDirectoriesThatWereDeletedAtThePushedPath`.
