# The cleanup of a self-service `clone` ran as root

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** A user without credentials deleted another user's private files by interrupting a `clone`.
- **Fix.** The cause, the fix and the cost are those of [access-4](access-4-cleanup-as-root.md).
- **Test.** `TestCancelledCopyRemovesOnlyWhatItCreated`
