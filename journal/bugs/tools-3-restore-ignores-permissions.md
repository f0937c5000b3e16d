# `restore` over a file ignored the revision's permissions

- **Found by** an independent model that tested the file commands and the operator's tools.
- **Symptom.** The bytes of a 0600 file became readable in a 0644 file, and `--at` did not undo a `chmod`.
- **Cause.** Only the contents were copied.
- **Fix.** Read access is narrowed before the save. With `--at`, the owner and root also get the permissions of that instant.
- **Rejected.** Applying them without `--at` would reopen a file that was made private on purpose.
- **Cost.** Up to two more changes.
- **Test.** `TestRestoreAtInstantUndoesChmod`, `TestOverwrittenVersionKeepsItsPermissions`
