# `ReadDir` showed a renamed file under both names

- **Found by** an independent model that tested the metadata service.
- **Symptom.** 14 to 18% of the Go API's listings beside a replacing rename.
- **Cause.** If an inode was unlinked between the page and the read of its attributes, the client looked its name up again.
- **Fix.** The page keeps the entry, with the attributes of the unlinked inode and its last link.
- **Remains.** The name is still looked up again if garbage collection reclaims the inode between the two reads.
- **Test.** `TestListingFetchesStatesFromOtherShards`, which used to require the missing state
