# A restored cluster had no certificate records

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** An administrator who had joined before the backup was missing from `certificate list`, and a client token
  could take the name.
- **Cause:** The records are in the control group, of which a backup had only the map.
- **Fix:** The backup's header has the records, and the restore writes them before the adoption. Older backups still
  have none.
- **Test:** `TestRestoreKeepsCertificateRecords`.
