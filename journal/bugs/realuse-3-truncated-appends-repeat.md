# Appended bytes came back after a truncation

- **Found by** an independent model that ran real programs.
- **Symptom:** `cat batch >> loaded && : > batch` loaded a row twice, and `cp log log.1; truncate -s 0 log` repeated lines.
- **Cause:** a truncation ignored the unsaved appends of other opens, although readers had seen them.
- **Fix:** `O_TRUNC`, `ftruncate` and `truncate` first save the mount's appends. The reverse order had the same fault: an append that was saved before the truncating descriptor closed made the `O_TRUNC` obsolete, or was undone by the `ftruncate`. So an append first saves the mount's truncations to 0 bytes.
- **Failed attempt:** the first version saved within the request, so SIGKILL could not end the truncation in a metadata outage (`TestKillEndsTruncationThatWaitsForAnotherWritersSave`).
- **Cost:** such a truncation waits for those saves.
- **Test:** `TestSaveOrder/TruncationRemovesEarlierAppends` and `AppendFollowsUnsavedTruncation`.
