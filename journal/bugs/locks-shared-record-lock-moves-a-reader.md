# A shared record lock moved another descriptor of its process

**Found by** an independent model that compared the documented promises with those of 0.4.0.

**Symptom.** An `O_RDWR` descriptor read `AABB` from two versions, because its process took a shared lock of one byte through another.

**Cause.** Since the fix of review-5, every `fcntl` lock moved all writable descriptors of its process.

**Fix.** A shared lock moves them only if the process has locked the whole file, or holds an exclusive range, or is a known database.

**Cost.** As in 0.4.0, a record that is read under a shared lock must be read through the descriptor that took the lock.

**Test.** `TestLockScope/SharedRecordLockMovesNoOtherDescriptor`.
