# `test -w` succeeded through a writable bind of a read-only mount

- **Found by** a model, as a lead.
- **Symptom.** `access(W_OK)` succeeded, but every change gave `EROFS`.
- **Cause.** Root's read-only mount has a writable superblock and refuses changes itself. That check omitted ACCESS.
- **Fix.** ACCESS with `W_OK` gives `EROFS`.
- **Limit.** With `mount.kernel_permissions`, the kernel sends no ACCESS.
- **Cost.** None.
- **Test.** `TestReadOnlyMount/WritableBindMountRefusesChanges`
