# A killed mount does not restart through a symbolic link to `DIRECTORY/.`

- **Found by** an independent model that tested the fixes to commands.
- **Symptom.** With `kernel_permissions`, the successor exits with `ENOTCONN`. Links to `DIRECTORY` and `DIRECTORY/` work.
- **Cause.** Probably the permission check for `.` on the dead mount. No fix was tried.
- **Test.** The restart in `TestMountStartsThroughALinkThatEndsInADot`, an expected failure.

## Resolution in 0.6.0

The mount resolves a final symbolic link with `readlink`, and drops the `/.` itself. The test asserts the restart.
