# A mount that was killed with its watchdog blocked its successor

- **Found by** an independent model that tested disk and machine faults.
- **Symptom:** the mount never exited, its callers survived SIGKILL, and a new mount blocked in `stat`.
- **Cause:** a thread that waits for a page lock in a notification keeps /dev/fuse open, and only the watchdog aborted the connection.
- **Fix:** a starting mount finds its user's killed mounts in /proc, and aborts each through the abort file that it has open.
- **Still open:** until that start, the killed mount and its callers remain. No process is left to act, and the kernel aborts only at the last close of the device. Separate devices for requests and notifications were rejected without a trial: threads share their descriptors, and a request that is still queued can hold the page.
- **Cost:** a start reads the status of every process once.
- **Test:** `TestSuccessorEndsAMountThatWasKilledWithItsWatchdog`. The open part has no test.

## Proof of impossibility

This covers the time from a SIGKILL of every process of the mount until the next start. Callers wait, and get no wrong result.

In Linux 6.12, `fuse_dev_release` (fs/fuse/dev.c) calls `fuse_abort_conn` only when the last device of the connection is released. A thread that
waits inside a notification's `write` holds a reference to its device, and the wait for a page lock is not killable. The page's holder waits
for a reply, and `request_wait_answer` does not let a signal end a request that the mount has read. A separate device for notifications does not
help: the release of a device ends only the requests in its own `processing` lists, so a queued read keeps its page. Only a running process
can abort the connection otherwise, and by assumption none is left. The request timeouts of newer kernels would also abort a mount during any long
lock wait or outage.

`ExecStopPost` was rejected by reasoning: systemd cannot reap a process that still has a thread, so it does not notice the kill.

Checked against Linux's source by a second model.
