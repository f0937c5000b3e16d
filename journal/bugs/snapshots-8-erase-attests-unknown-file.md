# `erase` attested files that it had not found (snapshots-7, snapshots-8, reports-5)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** the receipt was complete for paths with a carriage return, for a file that a process still read after its name had left history, and
  while a removed copy could be restored.
- **Cause:** no file meant no problem. A refused run also forgot the blocks that only a snapshot had named, and told the administrator to delete that
  snapshot.
- **Fix:** a path that matches nothing is a problem in the receipt. A refused run leaves its blocks in a pending file, which a run with the same paths
  reads and removes.
- **Rejected:** attesting such a path if its directory has lost history and no deleted file is open. Every old directory has, so a misspelt path would
  pass.
- **Cost:** the erasure of a file that has left history and all snapshots still purges the disks, but exits with 10.
- **Test:** `TestEraseAttestsNoPathThatMatchedNothing`, `TestRepeatedEraseKnowsTheBlocksOfRemovedHolders`.
