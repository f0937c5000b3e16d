# An interrupted `put` unlinked another writer's file

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** The second writer of a path saved successfully, and the path did not exist.
- **Cause.** `put` created the final name first, and after a failure removed it if it was empty, as every file is before its first save.
- **Fix.** A new file is saved under a temporary name, and renamed when it is complete. If another writer has created the name meanwhile,
  `put` saves a version of that file.
- **Rejected.** A replacing rename would take the name from the other writer's open file too.
- **Cost.** One rename for each new file.
- **Test.** `TestPutNeverUnlinksFileOfAnotherWriter`
