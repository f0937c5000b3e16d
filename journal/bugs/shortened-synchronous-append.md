# An `O_DSYNC` append that the kernel shortens can return unsaved

- **Found by** an earlier review of the code.
- **Symptom:** `RLIMIT_FSIZE` cut an append to 4 of 8 bytes, and was raised during the call. The call returned 4, and nothing was saved until the next `fsync` or `close`.
- **Cause:** the mount saves after the last request of a call, which it computes from the call's length, that limit, and whether the buffer is readable.
- **Fix:** `fuse_get_user_pages` fills every request but the last, by bytes or by pages. A request that is not full is now saved, whatever the call's length.
- **Test:** `TestCallsThatTheKernelDoesNotReport/ShortenedSynchronousAppendIsSaved`.

## Proof of impossibility

One case remains: the limit cuts the call exactly at the end of a full request, and another thread raises it before the mount reads it.
`generic_write_check_limits` reads the limit once and leaves no record. The request and /proc are then those of a call that continues,
and a save would let another mount's append split that call.

Checked against Linux's source by a second model.
