# A `unix-dotfile` connection kept failing after a quota error

- **Found by** a model that followed a tester's lead.
- **Symptom:** after one `EDQUOT`, every statement of the connection gave "disk I/O error", even with a higher quota. Release 0.4.0 gave
  "database disk image is malformed".
- **Cause:** a refusal fails only its own write in a database, but the mount recognized SQLite by its `fcntl` locks. So it took the
  transaction for an incomplete rewrite, and refused the rollback.
- **Fix:** the lock's `mkdir` marks the connection's handle.
- **Limit:** the first transaction of an empty database is not recognized, because the file has no header at that `mkdir`.
- **Cost:** none.
- **Test:** `TestDotLockConnectionWorksAfterAQuotaError`.
