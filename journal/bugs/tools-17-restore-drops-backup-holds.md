# After a restore, garbage collection deleted the blocks of unreleased backups

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** Falling back to an older backup gave a `lost` file.
- **Cause:** A backup omitted the holds, so the restored cluster held no backup, not even the restored one.
- **Fix:** From format 3, a backup has all holds that exist once its own is logged.
- **Cost:** The file grows by 8 bytes per block of each held backup. A backup that was released later is held again
  after the restore.
- **Test:** `TestRestoredClusterHoldsUnreleasedBackups`.
