# The check for colliding sources missed `DIRECTORY/.`

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** `put -r a/. b/result DESTINATION` dropped one of two files, with exit code 0.
- **Cause.** Targets were compared as strings, and only below two equal ones.
- **Fix.** Cleaned paths are compared, also whenever one of several sources ends in `.`.
- **Cost.** None.
- **Test.** `TestContentsOfDirectoryMustNotCollideWithOtherSource`
