# A failed lock call released the lock of a sibling

- **Symptom.** Two processes share a description and request its lock together. One is killed after its grant and undoes it. The other's
  call has succeeded, without a lock.
- **Fix.** The undo spares the ranges of the owner's other granted calls. A waiter whose grant may have preceded the undo asks again.
  If both calls fail, the lock can last until the close.
- **Test.** `TestFailedLockCallKeepsTheLockOfASiblingCall`.
