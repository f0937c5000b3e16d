# `restore` could not undo `ln -sfn`

- **Found by** an independent model that tested the file commands and the operator's tools.
- **Symptom.** It gave "file exists".
- **Cause.** Only regular files were restored over an existing name.
- **Fix.** A symbolic link replaces another by a rename.
- **Cost.** None.
- **Test.** `TestRestoreUndoesReplacementOfSymbolicLink`
