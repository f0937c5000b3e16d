# `restore` of a whole Git repository exited with 3

- **Found by** the project's lead.
- **Symptom.** The tree was complete, but was reported as possibly partial.
- **Cause.** `git init` creates and removes a symbolic link. The mount remembered the creators of regular files only, so this counted as
  another deletion.
- **Fix.** It remembers the creators of symbolic links and special files too.
- **Cost.** None.
- **Test.** `TestRestoreOfGitRepositoryOmitsNothing`
