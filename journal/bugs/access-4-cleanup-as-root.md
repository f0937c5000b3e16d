# The cleanup of an interrupted copy ran as root

- **Found by** an independent model that tested access control.
- **Symptom.** A user moved another user's private tree into the temporary directory of a `clone` and interrupted it. The tree was deleted,
  under uid 0.
- **Cause.** The cleanup used root to get past the read-only directories of the copy, and removed whatever had the temporary name.
- **Fix.** It runs as the caller, removes only the inodes that this copy created, and makes its own directories writable first. A create
  with an unknown outcome is remembered by name.
- **Cost.** A copy keeps the numbers of its inodes in memory.
- **Test.** `TestCancelledCopyRemovesOnlyWhatItCreated`
