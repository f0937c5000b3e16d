# A large listing had both names of a rename, or neither

- **Found by** a review of the manual against the brief.
- **Symptom.** A split directory of 8 files listed 7. One of two pages listed an inode twice, and omitted another.
- **Cause.** Each page and each partition is read at its own instant.
- **Fix.** A leader's change log has each change's old entry and mutation. After the pages, the client reads the changes twice, and undoes
  every mutation of the second round, with whatever followed it on the same name (`partition/rollback.go`).
- **Rejected.** Repeating until a round has no change never ends in a hot directory. Pausing renames makes a distant reader stall all
  writers. A cut by commit time misses a proposal that has an earlier time and is not applied yet.
- **Cost.** A first listing reads its first page twice, makes two or three more calls per partition, and holds up to 26 MB until `closedir`,
  105 MB per mount. Each round waits for the renames in progress.
- **Remains.** The listings by pages that docs/large-directories.md names.
- **Tests.** `TestListingOfALargeDirectoryHasOneNameOfEachRename`, and `TestListingOfSplitDirectoryHasWholeRenames`, which has the expected
  failure for pages
