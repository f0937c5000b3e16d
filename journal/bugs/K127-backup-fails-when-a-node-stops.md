# `backup create` failed if a metadata node stopped during the read

- **Found by** the release check of 0.6.0.
- **Symptom:** The command failed, although the cluster kept serving.
- **Cause:** `Create` decided whether to retry before it read the shards.
- **Fix:** It releases the cut, truncates its file and takes a new cut, within the same five attempts.
- **Cost:** A retry reads all shards again.
- **Test:** `TestBackupSurvivesANodeThatStopsDuringTheRead`.
