# A copy gave the owning group's rights to the user's primary group

- **Found by** an independent model that tested access control.
- **Symptom.** A user with access through an ACL restored a 2770 directory, which became readable by the group `users`. `clone` did the
  same.
- **Cause.** The mode was copied although the group could not be.
- **Fix.** A named ACL entry keeps the old group's rights, in the default ACL too. The new group gets what both other users and all listed
  groups had, and the setgid bit is dropped.
- **Rejected.** Clearing the new group's entry would deny its members a public tree. Linux ignores an ACL with an empty mask, so mode 0604
  becomes 0600 instead.
- **Cost.** Such copies have an ACL.
- **Test.** `TestCopyGivesGroupRightsToNoOtherGroup`, `TestReplaceGroupGivesNobodyMoreAccess`
