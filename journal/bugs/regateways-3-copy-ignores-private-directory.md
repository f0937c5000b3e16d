# An S3 copy of a group's file out of a private directory was readable by that group

- **Found by** an independent model that tested the copy that [replaces a link](gateways-15-move-onto-link.md). `CopyObject` had the fault before.
- **Cause:** the directories' restriction applied only to a file that everybody may read.
- **Fix:** a copy combines both restrictions.
- **Cost:** a file with an ACL, or with another group than its restricted directory, gets a private copy outside that directory.
- **Test:** `TestCopyOfAGroupsFileKeepsTheRestrictionOfItsDirectory`.
