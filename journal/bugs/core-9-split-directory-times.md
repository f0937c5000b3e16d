# A create left the times of a split directory unchanged

- **Found by** an independent model that tested the core.
- **Symptom.** With two stalling disks, 6 of 30 creates changed neither the mtime nor the ctime, so a poller missed the file.
- **Cause.** The times are the maximum over the partitions, and a command gets its time when it is proposed. A delayed commit leaves that
  maximum.
- **Fix.** Each partition counts the changes of its entries. The sum, modulo 65,536, is added to both times as nanoseconds. An mtime that a
  program has set stays exact.
- **Rejected.** The plain sum puts a busy spool seconds into the future. A hash of the partitions' mtimes needs no field, but lowers the
  time in half of the cases.
- **Cost.** The times are up to 66 µs late. If the delayed commit is the one that wraps the sum, they change by going back 66 µs. A delayed
  `setxattr` can still leave the ctime.
- **Test.** `TestDelayedCreateAdvancesTheTimesOfASplitDirectory`
