# `put -r` and `get` locked out the users of a default ACL

- **Found by** an independent model that tested the second fixes of the file commands.
- **Symptom.** A 0755 source of a foreign group became 0700.
- **Cause.** The default ACL removed the rights of other users first, and the group was then limited to those.
- **Fix.** The limit for a foreign group comes from the source's mode.
- **Cost.** None.
- **Test.** `TestPutOfPublicDirectoryKeepsMaskOfDefaultACL`
