# `rm -r` emptied a directory that was moved out

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** A directory that was moved during `vulcan rm -r` lost its files, even those that were saved after the move.
- **Cause.** The walk descended by the inode numbers of an old listing.
- **Fix.** Before each descent and each removal, the ancestors up to the top of the tree are looked up again.
- **Rejected.** A check at the descent alone, as in GNU `rm`, still empties a directory that was entered. Checking all ancestors is
  quadratic in the depth, so only the top 32 and the nearest 32 are checked.
- **Remains.** Removals that are in flight during the move take effect.
- **Cost.** One lookup for each ancestor and removal, which a lease usually answers.
- **Test.** `TestRemoveAllLeavesDirectoryThatWasMovedOut`
