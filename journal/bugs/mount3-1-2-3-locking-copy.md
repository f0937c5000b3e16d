# Unlocked writes in the working copy of lock users lost saves (mount3-1, 2 and 3)

- **Found by** an independent model that ran random disjoint writers with and without locks. 0.6.0 has these bugs too.
- **Symptoms.** Jobs reserved a record under a lock of a counter, and wrote it after the unlock. A new descriptor read an old counter under its lock, and its
  save removed another mount's record. On one mount, a lock dropped its descriptor's earlier unlocked writes, and the ranges of a closed open made disjoint
  writers replace each other. Every call succeeded.
- **Causes.** All users of `fcntl` locks on a mount share one working copy.
  1. The unlocked changes of one open kept that copy, and so every other lock holder, on an old version.
  2. Its ranges and its status as a rewriter outlived the lock and the open that had made them. A counter that is the whole file made its first writer a rewriter.
- **Fix** (`locking_copy.go`). A grant saves the changes of other opens if the copy has missed a version. The unlock would have saved them anyway. If that save
  fails, only their writers get the error. The end of an exclusive lock removes its saved writes from the ranges, as does the close of an open. The first change of an open that has joined
  the clean copy ends its status as a rewriter.
- **Rejected.** Leaving the new holder on a private copy: SQLite's connections read each other's writes without a lock call.
- **Cost.** One earlier save at such a grant. A writer that has overwritten a file under a lock, and goes on after the unlock, now merges or fails instead of winning.
- **Tests.** The cases of `TestLockedMerges` in `locking_copy_test.go`.

## A reader's lock demoted a rewriter (clients4-3)

- **Found by** a model tester. The first fix ended that status at the join. So after another process had only locked and read, an `O_TRUNC` rewriter merged with another mount's save, or got `EIO`.
- **Fix.** The status ends at the first change through a handle that has joined (`hasInheritedHistory`).
- **Rejected.** Keeping it until the rewriter closes: beside a creator that stays open, the unlocked records of other opens would silently replace other mounts' saves.
- **What remains.** If the joining open writes too, the rewriter merges or fails like it, whereas it won in 0.6.0 (rw4-3; `TestKnownBugsOfWriters/RewriterBesideAWritingLockUser`).
  The two opens share one working copy, so it is a rewriter for both or for neither, and the former silently discards other mounts' saves.
- **Test.** `TestLockedMerges/RewriterWinsAfterAnotherOpenHasLockedAndRead`
