# A project scope hid history and quotas

- **Found by** an independent model that tested access control.
- **Symptom.** On a scoped mount, a colleague's deleted files gave `ENOENT`, and `quota list` was empty.
- **Cause.** Both list the directories above the project, and took the scope's refusal for the user's.
- **Fix.** The check of past ancestors ends where the scope begins. `quota list` shows a project of the scope that the user can reach, with
  its path if the working directory is inside it.
- **Remains.** From elsewhere, the row has only the inode number, because the mount cannot learn the names.
- **Test.** `TestScopedMountHasHistoryAndQuotas`
