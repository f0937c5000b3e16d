# `put` failed after it had replaced a colleague's file

- **Found by** an independent model that tested the file commands and the operator's tools.
- **Symptom.** `put -r` never finished a group-writable tree.
- **Cause.** Only the owner may set the mtime.
- **Fix.** Another user's file keeps its attributes.
- **Cost.** Its mtime is the time of the copy.
- **Test.** `TestPutReplacesWritableFileOfAnotherUser`
