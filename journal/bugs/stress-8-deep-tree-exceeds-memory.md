# `vulcan du` of a deep tree exceeded the mount's memory limit

- **Found by** an independent model that tested limits under load.
- **Symptom:** 4,000 nested directories with long names took a mount from 68 to 2,035 MiB.
- **Cause:** every level of a tree walk kept its full path.
- **Fix:** a path is a name and a pointer to its parent, in `du`, `clone`, `restore`, `quota` and removals. It is built only for a message.
- **Second fix:** a dry run of `restore` kept its whole list of paths in the mount. It now fails beyond 16 MiB.
- **Cost:** none.
- **Test:** `TestWalkOfADeepTreeAllocatesLinearMemory`, `TestListOfRestoredPathsIsBounded`.
