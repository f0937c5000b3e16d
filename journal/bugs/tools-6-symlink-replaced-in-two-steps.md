# `put` and `get` removed a name before they created a symbolic link there

- **Found by** an independent model that tested the file commands and the operator's tools.
- **Symptom.** Readers got `ENOENT`, and a failed `put` deleted the name.
- **Cause.** An `unlink` and a `symlink`.
- **Fix.** An equal link stays. Another is created under a temporary name and renamed.
- **Cost.** It needs one free inode of the quota.
- **Test.** `TestFailedPutOfSymbolicLinkKeepsExistingName`
