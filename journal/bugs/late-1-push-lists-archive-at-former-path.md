# A push recorded the snapshot of a deleted directory under its former path

- **Found by** an independent model that tested the fixes of mirrors.
- **Symptom:** `/runs` was pushed, renamed to `/runs-2025`, snapshotted and deleted. `mirror push /runs-2025` recorded the snapshot under `/runs`. It
  stays restorable by name.
- **Cause:** since the fix of connectors2-1, the target's path of a deleted directory counts, and not the cluster's.
- **Fix:** none; the bug is open. Preferring the cluster's path when it has a newer snapshot was rejected by reasoning: an unpushed snapshot from
  before a rename would return an archive to the path whose `--keep` expires it. The cluster would have to record when it saw each path.
- **Cost:** none.
- **Test:** none.
