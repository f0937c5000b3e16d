# After `mv other samples`, `restore samples` returned a version of `other`

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** The command exited with 0, and wrote bytes that the path never had.
- **Cause.** Versions were grouped by inode, and the default was the last element.
- **Fix.** Revisions are sorted by their ends. The default skips versions from before the file got its name, and prefers those that had the
  whole path.
- **Rejected.** Sorting alone fails for a file that is renamed, edited and renamed back.
- **Cost.** A version from before a rename needs `--revision` under the new name.
- **Test.** `TestRestoreReturnsOnlyContentsThatThePathHad`
