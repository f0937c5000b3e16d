# A starting mount aborted another mount whose predecessor was exiting

- **Found by** a load of reloads on a starved machine, beside a test suite that started other mounts. In 3 of about 60 runs, the mount gave `ENOTCONN` from one instant on, and logged nothing.
  The first guess, a regression of that day's change of reloads, was wrong: the code is also in 0.6.0.
- **Cause.** Each starting mount runs `AbortKilledMounts`, which aborts the connection of any killed process that has `/dev/fuse` and an abort file open. In a normal exit the kernel
  kills the other threads too. A replaced process exits with both files open while its successor serves the same connection. So the start of any mount on the machine, or a second reload, could end that mount
  and lose its unsaved writes. A successor whose takeover had failed could cause the same.
- **Fix.** `StopWatchdog`, which precedes both exits, closes the abort file.
- **Result.** Beside a loop of `AbortKilledMounts`, the mount ended within 6 reloads in 3 of 3 runs. With the fix, 102 reloads gave no error.
- **Test.** `TestStoppedWatchdogLeavesNoAbortFileOpen`

## Unexplained

Two of 24 earlier runs of that load, at the same time and at a load average of 570, had three `EIO` errors in all from a lock, write or `close`. Their logs were not kept, and about 60 later runs had none.
