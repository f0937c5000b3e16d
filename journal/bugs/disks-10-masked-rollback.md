# disks-10: idle records and a restart masked a rollback

**Found by:** An independent model that tested disk faults.

**Symptom:** A restored node ran alone for 25 s and restarted. Nobody reported the rollback, and saves vanished under a healthy status.

**Cause:** Peers compared only the lengths of logs, and an idle node appends a record every 2 s.

**Fix:** A starting node sends the id and first record of its last 256 boots. A peer reports a rollback if another boot wrote the record that it remembers. The high-water mark and the vote floor each prevent the loss too.

**Tests:** `TestN6RestartsDoNotMaskARollback`.
