# `put` overrode a default ACL

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** The group got rights that the directory's default ACL withholds.
- **Cause.** chmod ignores a default ACL. `get` and directories had the same fault.
- **Fix.** The final mode is that of a create in the directory.
- **Cost.** One read of the default ACL for each directory, and for each file of `get`.
- **Test.** `TestPutAndGetApplyDefaultACL`
