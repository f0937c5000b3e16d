# A close of a shared descriptor split a large append

- **Found by** an independent model that tested the mount.
- **Symptom:** records of 8 MiB had another appender's lines inside them.
- **Cause:** the kernel sends FLUSH between the requests of one write, and only the saves for readers checked for that.
- **Fix:** the working copy records the running append under its mutex. A close, an unlock or a reader's `fsync` waits for its end, and leaves a later one unsaved. The periodic save of a log stops before it.
- **Rejected:** leaving the first parts unsaved without waiting. If the call has failed, they are completed writes, and `close` would return without them. The wait therefore ends with a full save after 10 s without progress.
- **Test:** `TestSaveOrder/CloseOfDuplicateDoesNotSplitAppend`.
