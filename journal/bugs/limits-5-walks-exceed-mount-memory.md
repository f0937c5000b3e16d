# limits-5, tenants-8: a user's command took the mount beyond its memory limit

**Found by:** independent models (tenants-8 also as limits-8).

**Symptom:** At a limit of 1 GiB, `du`, `usage`, `clone` or `rm -r` of a directory with a million names got the mount killed, with every
job's unsaved writes. So did `seal` and `snapshot diff` of 4,000 nested directories with long names. `digest` and `get --archive` took gigabytes.

**Cause:** `VisitChildren` read the states of all entries at once, at 850 bytes each. The other commands had walks of their own, which kept
the full path of each level, and so missed the fix of stress-8.

**Fix:** `treeclient.PageWalk` serves all of them, and a snapshot's export. It holds one page per directory, with a bound for the whole
process, and changes to a new stack every 1,024 levels. Paths share their parents. What still grows with a tree, such as compressed
names, the hashes of `du` and the inode numbers of `seal`, is covered by `memorybudget.RunWithinBudget`: near the mount's limit, the
command fails with `ENOMEM`.

**Wrong guesses:** Paging alone leaves a page for each level, which is 870 MB for 1,000 levels of 1,000 names. A limit on the depth was
dropped, because the cleanup of a refused `clone` would have met it too.

**Cost:** The states of a large directory are read page by page, between the visits. Near the limit, every running command fails, not only the largest.

**Tests:** `TestWalkOfALargeDirectoryKeepsOnePage`, `TestWalkOfADeepTreeAllocatesLinearMemory`, `TestWalkOfADeepAndWideTreeLoadsBoundedEntries`,
`TestCanceledDeepWalkNeedsASmallStackAndOnePath` and `TestWorkThatFillsTheMemoryLimitIsCanceled`.

**Open (mounts-6):** A small command fails when other requests have filled the heap (`TestSmallWorkSucceedsBesideTheMemoryOfOtherRequests`). Go does not
attribute live memory to a goroutine, and the heap's growth during a command includes that of the other requests. An allowance for each command would let many
small ones kill the mount, with its unsaved writes. This is reasoned, and was not built.
