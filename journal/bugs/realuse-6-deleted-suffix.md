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
