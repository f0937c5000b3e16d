# An `O_DSYNC` append that the kernel shortens can return unsaved (open)

- **Found by** an earlier review of the code.
- **Symptom:** `RLIMIT_FSIZE` cut an append to 4 of 8 bytes, and was raised during the call. The call returned 4, and nothing was saved until the next `fsync` or `close`.
- **Cause:** the mount saves after the last request of a call, which it computes from the call's length, that limit, and whether the buffer is readable.
- **Fix:** none. No request marks the end of a call, and saving after each would split every large synchronous append.
- **Test:** `TestCallsThatTheKernelDoesNotReport/ShortenedSynchronousAppendIsSaved`, an expected failure.
