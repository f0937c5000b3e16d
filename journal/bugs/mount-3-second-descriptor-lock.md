# mount-3: a lock through a second descriptor made a locked save discard others

**Found by** an independent model that tested the mount.

**Symptom.** A process locked a record, and then took a shared lock through a read-only descriptor. Its save undid another mount's
record.

**Cause.** The owner's record had only the handle of its last lock call, so its ranges no longer covered the working copy.

**Fix.** The record lists every handle that the owner uses under its locks.

**Cost.** None.

**Test.** `TestLockOwners/LockThroughAReaderKeepsExclusiveRanges`.
