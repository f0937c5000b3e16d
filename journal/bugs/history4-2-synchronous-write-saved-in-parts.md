# One `O_SYNC` write was published request by request

- **Found by** an independent model that checked a recorded history. 0.6.0 has it too.
- **Symptom:** one `write` overwrote a file of 3 MiB, and 48 of 74 reads on another mount had old and new bytes. Of two such writers, one got `EIO` in 58 of 60 rounds.
- **Cause:** the kernel sends no FSYNC after a direct write, so the mount saves in the WRITE. Only for appends did it wait for the call's last request.
- **Fix:** other writes use the same test (`write_call.go`). Their position in the call comes from its offset, or from the descriptor's position, which the kernel
  advances only at the end. A request is saved unless it is known to have a successor.
- **Rejected:** counting the call's bytes in the handle, as appends do. After a count that is too low, as across a reload, the last request would not be saved.
- **The same code had a second bug.** If the quota refused an inner request of an `O_DSYNC` append, the call returned 10 MiB and saved nothing. A failed request now saves
  the earlier ones.
- **Cost:** a synchronous write of at least 256 bytes reads the caller's system call, and one of several requests also its `fdinfo`.
- **Tests:** `TestSynchronousWriteOfSeveralRequests`.

## A write to a new file confirmed unsaved bytes (rw4-2)

- **Found by** a model that tested the fix. The mount was killed during the one save of a 1 MiB write from an unaligned buffer. The call returned 1,048,560, and the file was empty.
- **Fix.** A request that reaches the end of the file is saved as before, because no old byte follows it. Only an overwrite defers its save.
- **Test.** The case `FailedSynchronousExtensionSavesItsLength`. The other cases now overwrite existing data.

## What remains

- **short-synchronous-write.** If an overwrite's one save fails, or its mount is killed meanwhile, `fuse_direct_io` returns the length of the earlier requests instead of the error, although they are not saved.
  No reply can make the call fail. Appends had that already. Other writes had saved those bytes, which is the mixed version, so no rule gives both. The next write,
  `fsync` or `close` reports the error.
- A mount that cannot inspect the call, and an SMB gateway, still save each request. So does any mount for a 32-bit `pwrite`.
