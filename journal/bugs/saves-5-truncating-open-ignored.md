# `: > log` truncated nothing beside appenders

- **Found by** an independent model that tested the fixes of saves.
- **Symptom:** about 40% of such calls succeeded and left all records.
- **Cause:** an append that ran during the open was saved after it, and an `O_TRUNC` without writes yields to every later save.
- **Fix:** as for [saves-6](saves-6-append-after-truncation-to-header.md), the save keeps the mount's later appends. It yields only to other saves.
- **Test:** `TestWritersOfOneMount/TruncatingOpenRacesAppenders`.
