# mount-15: one reader's lock mixed versions for another

**Found by** an independent model that tested the mount.

**Symptom.** A reader got half of each of two versions, when another process took a shared lock after a rewrite.

**Cause.** Readers of one view share their pages. The view moved if each of them had ever made a lock call.

**Fix.** Another reader moves only while it waits for a lock, or while nothing has been read from the view. Otherwise the lock
gives `ESTALE`. After the first lock call on a file, each new reader on that mount gets its own view.

**Cost.** Readers that open a file after such a call, as with HDF5, no longer share the kernel's pages. Readers that were opened
before it get `ESTALE` more often.

**Test.** `TestLockOwners/LockMovesNoOtherReader`, `TestLockOwners/ReaderThatOpensAfterALockMovesAlone`.
