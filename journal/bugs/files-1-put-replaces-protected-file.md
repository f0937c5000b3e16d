# `put` replaced a write-protected file

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** A read-only source replaced another user's 0444 file, with exit code 0. As root, `put -r` also made another user's directory read-only.
- **Cause.** To let a `put` be repeated, every read-only destination counted as an earlier copy.
- **Fix.** An earlier copy is the user's own, and if it is a file, has the source's modification time. Any other file needs write permission.
- **Cost.** None.
- **Test.** `TestPutRespectsWriteProtection`, `TestPutOfReadOnlyDirectoryLeavesModeOfAnotherUser`
