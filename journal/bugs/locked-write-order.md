# locked-write-order: overlapping writes under one lock end in the wrong order

**Found by** an independent model that tested the fixes of locks and databases.

**Symptom.** Under one exclusive lock, a process writes `11` at offset 0 through a second descriptor, then `22` at offset 1
through the locked one. The file is `112.` with `fcntl` and `11..` with `flock`, instead of `122.`.

**Probable cause.** Each descriptor has its own working copy. The unlock saves the locked one first, whatever the order of the
writes.

**State.** Open. No fix was attempted.

**Expected failure.** `TestOpenWriterBugs/WritesUnderOneRecordLockKeepTheirOrder`,
`TestOpenWriterBugs/WritesUnderOneFlockKeepTheirOrder`.
