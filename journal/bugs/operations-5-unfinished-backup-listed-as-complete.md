# `backup list` showed an unfinished backup as complete

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** The documented rotation counted the hold of a killed command, and released the only backup that had a file.
- **Cause:** `List` and the backup timestamp ignored the confirmation.
- **Fix:** A backup is partial until a shard has its confirmation, and the metric counts only confirmed holds.
- **Cost:** None.
- **Test:** `TestBackupIsPartialUntilItsFileIsComplete`.
