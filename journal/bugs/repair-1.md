# repair-1: concurrent quota changes charged the wrong project

- **Found by:** an independent model that tested operations. The model that fixed it found the second trigger by reading.
- **Symptom:** Usage was wrong if directories moved between siblings during `quota set` on both. One `quota set` sufficed if a
  directory left its tree while a subdirectory of it entered.
- **Cause:** Two walks assigned different projects to one subtree at once. One won at the directory and the other at some files, and
  later rounds compare only the directory. Only changes of nested roots excluded each other, and one change corrected moves in both
  directions concurrently.
- **Fix:** Changes of different roots always exclude each other. A round corrects the moves into the project, then those out of it.
- **Wrong guess:** `ignoreRemoval` does take the `ESTALE` of `ExpectedProject` for a deletion, but that follows from the race. A walk
  gets no such error for an inode that already has its project, and sends no call for one that it has listed so.
- **Cost:** A change waits for a walk of an unrelated tree, and for 30 s after an interrupted one. Each round reads moved inodes twice.
- **Second fix (K80):** Two simultaneous commands on the same directory counted as a repetition. The end of one deleted the moves that the other still needed.
  A change now also holds a lock on the root directory, which ends with its session. An id in the stored change would not suffice, because that record has no
  compare-and-swap. A lock on the changed directory would let its owner block the administrator. The repetition of a killed command now waits for that
  session's expiry. A command of an earlier release takes no lock. Test: `TestChangeWaitsForARunningChangeOfTheSameRoot`, which shows the overlap, not a miscount.
- **Tests:** `TestConcurrentSiblingQuotasAssignMovedFiles` and `TestQuotaAssignsFilesBelowNestedMoves`, which failed in 5 and 2 of 6
  runs without the fix. An earlier version of the first, with one subtree, never showed the bug.
