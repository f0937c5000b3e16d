# `restore` refused a hard link to a file below a 0711 directory

- **Found by** an independent model that tested the second fixes of the file commands.
- **Symptom.** It reported `permission denied` for a file that the user could read.
- **Cause.** The search for a name listed directories as the user.
- **Fix.** It lists as root, and enters only the directories that the user can search.
- **Cost.** Those directories count towards the limit of the search. A secret name in one does not protect a file from a user who could read it before.
- **Test.** `TestRestoreOfTreeIncludesHardLinkBelowUnlistableDirectory`
