# `restore --merge` restored the empty files of a failed restore

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** After a restore during a storage outage, the advised `--merge` exited with 0, and the files had 0 bytes.
- **Cause.** The first restore removed its incomplete files, and the second took that for the user's last deletion.
- **Fix.** Such removals carry a reserved process id, and history omits their entries. If the removal itself fails, the tree is no longer
  published.
- **Rejected.** A temporary name for each file costs a rename each. A new flag in the record would not work until the format is raised.
- **Cost.** None.
- **Test.** `TestMergeCompletesPartlyFailedRestore`
