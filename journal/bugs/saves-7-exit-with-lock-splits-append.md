# A lock holder's exit split another process's append

- **Found by** an independent model that tested the fixes of saves.
- **Symptom:** another mount's bytes landed inside one large write to a shared `O_APPEND` descriptor.
- **Cause:** the saves that precede the end of an exiting process's locks ignored an append in progress.
- **Fix:** they use `saveCompletedCalls`, as `close` does.
- **Test:** `TestWritersOfOneMount/ExitWithLockDoesNotSplitAppend`.
