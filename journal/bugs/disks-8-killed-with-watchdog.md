# A mount that was killed with its watchdog blocked its successor

- **Found by** an independent model that tested disk and machine faults.
- **Symptom:** the mount never exited, its callers survived SIGKILL, and a new mount blocked in `stat`.
- **Cause:** a thread that waits for a page lock in a notification keeps /dev/fuse open, and only the watchdog aborted the connection.
- **Fix:** a starting mount finds its user's killed mounts in /proc, and aborts each through the abort file that it has open.
- **Still open:** until that start, the killed mount and its callers remain. No process is left to act, and the kernel aborts only at the last close of the device. Separate devices for requests and notifications were rejected without a trial: threads share their descriptors, and a request that is still queued can hold the page.
- **Cost:** a start reads the status of every process once.
- **Test:** `TestSuccessorEndsAMountThatWasKilledWithItsWatchdog`, which marks the open part as expected to fail.
