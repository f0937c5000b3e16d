# `restore` returned an old state of a directory that had replaced the requested one

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** After `rm -r samples; mv other samples`, `restore samples` gave a state of `other`.
- **Cause.** The instant came from all removals in the directory, under any path. The periods of a directory that returned to a path were joined.
- **Fix.** Removals under another path count only if the path has no revision of its own, and each period is searched separately. Refusing them always was rejected: a rename of a project would end all default restores below it.
- **Cost.** One more read for each return of a directory to the path.
- **Test.** `TestRestoreIgnoresWhatDirectoryLostUnderAnotherPath`, `TestRestoreIgnoresVersionsFromWhileAncestorHadAnotherName`
