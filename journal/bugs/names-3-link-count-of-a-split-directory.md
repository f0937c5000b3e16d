# `stat` of a split directory counted half of a rename

- **Found by** an independent model that tested the fixes of the namespace.
- **Symptom.** While two subdirectories were renamed within it, 283 of 5,258 calls gave a link count other than 4.
- **Cause.** The count is a sum over partitions, and each is read at its own instant.
- **Fix.** A partition also stores the net change by renames within its directory, and the sum omits it. That needs format 3.
- **Failed attempt** at the remainder. Reading all partitions until two rounds have equal change counts took 2 or 3 rounds beside 32 renamers.
  Beside 256 callers of `mkdir`, 7 of 15 reads took over 30 rounds, and 3 had not ended after 200. That would stall `stat` of a hot directory.
- **Rejected** by reasoning. Pausing all partitions lets a stream of `stat`
  calls stall every `mkdir`.
- **Cost.** One field per partition, and no further call.
- **Second fix.** The sum could still have an `rmdir` but not a `mkdir` that preceded it. So `stat` now reports 1 for a split directory, which
  `find` and `fts` take as an unknown count. ext4 does that beyond 65,000 subdirectories. Clients of 0.5.0 still report the sum.
- **Test.** `TestSplitDirectoryReportsAnUnknownLinkCount`.
