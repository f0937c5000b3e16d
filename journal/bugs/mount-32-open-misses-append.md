# A new open missed an unsaved append on its own mount

- **Found by** an independent model that tested the mount.
- **Symptom:** about 1 of 600 opens did not show the process's own append while a second process appended.
- **Cause:** the lookup saved hidden appends, but the reader existed only from the open on, and an append in between saw no reader.
- **Fix:** the open of a reader and the end of an append both check for hidden appends. The one whose preview a reader already has is saved first.
- **Test:** `TestUnsavedExtensions/ReaderSeesAppendsFromAfterItsLookup`.
