# `put` replaced an ACL that kept a user out

- **Found by** an independent model that tested the second fixes of the file commands.
- **Symptom.** After `put` of a 0640 source, a user who could read neither file read the copy.
- **Cause.** The fix of files-9 gave an existing file the ACL of a new one.
- **Fix.** `put` and `get` intersect the two ACLs. A wider mask gives named entries no new access to a private source, and no write access.
- **Cost.** A named user whose entry is emptied also loses the rights of the owning group.
- **Test.** `TestPutKeepsRestrictionsOfExistingACL`, `TestGetKeepsRestrictionsOfExistingACL`
