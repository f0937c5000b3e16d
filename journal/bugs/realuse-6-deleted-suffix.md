# realuse-6: `/proc/self/fd/N` of an unchanged file ends in " (deleted)"

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** After `ls -l`, the link of a running program with two names, or of an open output, had that suffix.

**Cause:** A LOOKUP that returns another node unhashes the dentry.

**Fix:** The first case is fixed with realuse-7. The second is open: a writer needs its own node, and `stat` needs the saved
attributes. Answering `stat` from the writer's node was considered and not built. It would store the saved size in the writer's
inode, and the next reader's open would change the node all the same.

**Cost:** None.

**Test:** `TestKernelIdentity/ListingOfHardLinksKeepsTheProgramPath`, and `DescriptorPathOfAWriterAfterStat`, which is expected to
fail.

## Proof of impossibility

`d_path` adds the suffix if `d_unlinked` holds, that is, if the dentry is unhashed. A name has one hashed dentry, and a dentry has one inode, with one
`i_mapping` and one `i_size`. A writer and a reader can both map the file, and the reader must not see the writer's unsaved stores, so they need two
inodes. The open by name of the second needs its inode under that name, so `fuse_dentry_revalidate` has to invalidate the first one's dentry.
`d_splice_alias` hashes an old dentry again only for directories. The proof covers a second open; a `stat` alone could in principle keep the dentry.

Checked against Linux's source by a second model.
