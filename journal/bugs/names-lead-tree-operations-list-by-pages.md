# `vulcan ls`, `du` and `clone` saw half of a rename

- **Found by** an independent model that tested the fixes of the namespace: 31 of 40 runs of `vulcan ls` on a split directory.
- **Cause.** They listed by pages, which the fix of D3 had left as it was.
- **Fix.** They, and all other tree operations, use the whole listing.
- **Cost.** Memory in proportion to the directories in progress, and `ls` prints a directory only when it has read all of it.
- **Test.** `TestTreeOperationsOnSplitDirectoryHaveWholeRenames`
