# A `unix-dotfile` connection keeps failing after a quota error

- **Found by** a model that followed a tester's lead.
- **Symptom:** after one `EDQUOT`, every statement of the connection gave "disk I/O error", even with a higher quota. Release 0.4.0 gave
  "database disk image is malformed".
- **Cause:** a refusal fails only its own write in a database, but the mount recognized SQLite by its `fcntl` locks. So it took the
  transaction for an incomplete rewrite, and refused the rollback.
- **Failed attempt:** the lock's `mkdir` marked the connection's handle, so that a refusal failed only its write. After a failed cache
  spill, SQLite unlocks without a rollback, and this VFS then ignores the hot journal, as on a full local disk. An independent model showed
  that this corrupted the database (trailers-1), so it was reverted.
- **Fix:** the unlock replaces a working copy that a refused write has made unsavable, which undoes the whole transaction.
- **Test:** `TestDotLockConnectionWorksAfterAQuotaError`.
