# `put` and `get` gave the group's rights to the user's primary group

- **Found by** an independent model that tested the file commands and the operator's tools.
- **Symptom.** A copy of a 0640 file was readable by users outside its group.
- **Cause.** The mode was copied, and the group was not.
- **Fix.** A copy starts with the rights that both the group and other users had. It gets the rest once it has the source's group, or that
  of a setgid directory.
- **Rejected.** Overriding a setgid directory's group would lock a project's members out of what is put there.
- **Cost.** Up to four more calls for such a file.
- **Test.** `TestPutAndGetGiveGroupRightsToNoOtherGroup`
