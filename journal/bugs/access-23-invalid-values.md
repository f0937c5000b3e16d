# The Go API stored invalid values

- **Found by** an independent model that tested access control.
- **Symptom.** A NUL in the name of an extended attribute made `listxattr` fail on mounts, and the uid 4294967295 made `unlink` fail.
  `Chown` wrapped 2^32 to root, `Symlink` accepted NUL, and `ReadFile` of a 1 PiB file panicked.
- **Cause.** Only the kernel checked these values.
- **Fix.** The shards refuse the NULs and `Chown` the ids, with `EINVAL`. A stored name with NUL can still be removed. `ReadFile` gives
  `EFBIG` for a file larger than the memory.
- **Cost.** None.
- **Test.** `TestInvalidValuesAreRefused`
