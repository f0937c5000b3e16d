# An S3 copy of a group's file out of a private directory was readable by that group

- **Found by** an independent model that tested the copy that [replaces a link](gateways-15-move-onto-link.md). `CopyObject` had the fault before.
- **Cause:** the directories' restriction applied only to a file that everybody may read.
- **Fix:** the copy keeps those entries of the file's mode and ACL whose every possible member may search each directory that the copy leaves. A
  directory does not count if one above the destination has the same permissions.
- **Failed attempt** (regateways-7, found before any release): combining the file's restriction with the directories' like those of two parts. That
  gave a private file whenever either had an ACL, as in every project with a default ACL.
- **Cost:** no ACL can admit only the members of two groups. If the file and its directory have different groups, and the destination is more open
  than that directory, the copy loses its group's permissions. Such a copy also reads the attributes of the destination's directories.
- **Test:** `TestCopyOfAGroupsFileKeepsTheRestrictionOfItsDirectory`, `TestCopyUnderRandomPermissionsHasOnlyTheReadersOfItsSource`,
  `TestCopyInAProjectKeepsItsReaders`.
