# `restore` refused a hard link to another user's public file

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** After `ln reference run; rm -r run`, `restore run` gave `permission denied`.
- **Cause.** The file's present name was sought only in the restored tree.
- **Fix.** The search continues outward, as the user, for up to 100,000 inodes. If that is inconclusive, a link that was removed from the user's own directory is restored, and any other is refused. A parent pointer was rejected, because existing files have none.
- **Cost.** That search, at most once per restore.
- **Test.** `TestRestoreOfTreeIncludesHardLinkToReachableFile`
