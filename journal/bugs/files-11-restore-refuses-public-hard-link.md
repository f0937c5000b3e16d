# `restore` refused a hard link to another user's public file

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** After `ln reference run; rm -r run`, `restore run` gave `permission denied`.
- **Cause.** The file's present name was sought only in the restored tree.
- **Fix.** A link records its source directory, and `restore` looks there for a name that the user can reach. Then it searches outward, for up to 100,000 inodes. Allowing the file after an inconclusive search caused copies-2.
- **Refused, with an error that names the cause and the remedy,** for a distant name that has moved since the link, or was made after it, and for links of release 0.4.0. A search without a limit would read the whole file system for every private file. Pointers from an inode to all its names would make every rename a transaction with the inode's shard.
- **No fix within format 4** (by reading, not built). The test's private and moved files have the same mode, owner and link count, and neither has changed since the removal, so no `ctime` rule separates them. Only the directory of the remaining name does. The history of a rename records its source but not its destination, so only a search finds that directory.
- **Cost.** That search, at most once per restore. Format 3: `source_directory` in links.
- **Test.** `TestRestoreOfTreeIncludesHardLinkToReachableFile`, and `TestRestoreRefusesHardLinkBeyondSearchLimit`.
