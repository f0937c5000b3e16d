# `put` gave private contents to a named reader of the destination

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** A 0640 source became readable by a user in the existing file's ACL.
- **Cause.** Only mode bits were compared.
- **Fix.** Unless everyone can read the source, the file gets the ACL of a new file. `put` shares the comparison of `restore`, which now drops named entries instead of the owning group's rights.
- **Cost.** None.
- **Test.** `TestPutGivesNamedReaderNoPrivateContents`, `TestRestoreOverFileWithNamedReaderKeepsOwningGroup`
