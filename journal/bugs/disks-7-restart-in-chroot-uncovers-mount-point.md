# A restart in a chroot sent saves to the local disk

- **Found by** an independent model that tested disk and machine faults.
- **Symptom:** in 20 restarts, 360 of 595 confirmed saves were not in Vulcan.
- **Cause:** the new mount was staged in a private mount namespace, which a chroot cannot create. The fallback unmounted first.
- **Fix:** root opens /dev/fuse itself, creates the mount with `fsmount`, and moves it beneath the dead one. If the kernel refuses that, `mount(2)` covers the dead one, so old kernels have no window either.
- **Other users:** `fusermount3` needs `lstat`, `access(W_OK)` and `statfs` of the mount point to succeed (`check_perm` in libfuse). A dead mount fails `statfs`, and a directory that passes also accepts the saves of that user's jobs. So the mount exchanges the directory with an inaccessible placeholder, replaces the dead mount at the other name, and exchanges them again. A child process does that from a user namespace without mounts, where the kernel allows the rename of a mount point.
- **Regressions,** found by a model that tested this: a start through a link to `DIR/.` waited for its own mount, and any directory with mode 1000 counted as a placeholder. See `TestMountStartsThroughALinkThatEndsInADot` and `TestDirectoryWithThePlaceholderModeCanBeMounted`.
- **Rejected:** Mounting on a new directory and renaming that. Bind mounts of the old directory would no longer receive the mount. A second FUSE mount beneath would pass only while its own process lives, so it does not cover a kill.
- **Still open** without a writable parent, user namespaces or `RENAME_EXCHANGE`. The path then names one directory throughout, and `fusermount3` checks it with the credentials of the jobs.
- **Cost:** two child processes per restart of a user's mount. A kill during it leaves the placeholder until the next start.
- **Test:** `TestRestartInAChrootNeverUncoversTheMountPoint`, `TestRestartOfAUserMountRefusesLocalSaves` and `TestRestartOfAUserMountSucceedsAfterAKilledOne`. `TestRestartOfAUserMountInAReadOnlyParent` is expected to fail. Only root can open /dev/fuse on the test machines, so the tests make the calls of `fusermount3` for an unprivileged process. The real program ran only as root, in 20 restarts of a patched build.

## Resolution in 0.6.0

A restart that cannot exchange the directory is refused, and leaves the dead mount. `TestRestartOfAUserMountInAReadOnlyParent` asserts that.
