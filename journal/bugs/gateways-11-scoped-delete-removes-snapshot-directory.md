# A scoped S3 gateway removed a directory that had snapshots

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** the delete of a directory's last object removed that directory. Its owner could not restore its snapshots, and `snapshot run` failed.
- **Cause:** a scope refused `ListSeries`, and `checkRemovable` took that refusal for "no snapshots".
- **Fix:** a scope permits `ListSeries` with `only_existence` for a directory that it covers. The answer is one bit. After any error the directory stays.
- **Rejected:** keeping every directory on a scoped gateway, after which the key `a` could never follow a deleted `a/b`. Filtering the response of an
  ordinary `ListSeries`: an older scoped client would report "no snapshots" instead of a refusal.
- **Cost:** with metadata nodes of 0.6.0, a scoped gateway leaves its empty directories until their keys are deleted.
- **Test:** `TestScopedDeleteKeepsADirectoryWithSnapshots`, and two cases of the scope guard's tests.
