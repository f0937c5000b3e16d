# The fence of a lost lock outlasted its descriptor

- **Symptom.** After a mount's restart, the holder closed the lock's descriptor and still got `EIO`, because it also had the file open for reading.
- **Cause.** The successor looked in `/proc` for any descriptor with that device and inode.
- **Fix.** The record has the flags of the open, and a descriptor with another access mode does not count.
- **Limit.** Two opens with the same access mode stay indistinguishable, so the holder must close both, as the log says. The dead mount
  sees no close, and `fdinfo` (`seq_show` in fs/proc/fd.c) has no identity of a description. The descriptor's number would miss a duplicate.
- **Test.** `TestSuccessorOfAKilledMountFencesItsLockHolders`.
