# Dropped groups, reopened FIFOs and uninspected devices (partly open)

- **Found by:** the project's own records of differences from a local disk.
- **Dropped groups:** fixed. A thread that dropped a group kept its access for up to 1 s. FUSE does not send
  supplementary groups, and the mount cached them. It now reads `/proc` once for each request that needs the credentials
  of a user other than root. The test is `TestAccessRules/DroppedGroupStopsCounting`.
- **FIFOs:** reproduced. A reader of a read-only FIFO reopens it for writing through `/proc/self/fd`. That open sends
  the mount no request, so only `kernel_permissions` refuses it. `TestAccessRules/FIFOCannotBeReopenedForWriting` is
  expected to fail. Without that option, `fuse_permission` sends a request only for `access`, `chdir` and execution.
- **Devices:** not run. With `allow_devices`, an open that the mount cannot inspect has the same cause.

## Proof of impossibility

This holds without `default_permissions`. `proc_pid_get_link` jumps to the descriptor's dentry, which has no `d_weak_revalidate`. `may_open` calls
`fuse_permission`, which returns 0 for `MAY_WRITE`, and `fifo_open` involves no file system. So the mount receives nothing that it could refuse.
`default_permissions` applies to a whole connection; `journal/fuse-requests.md` has its cost.

Checked against Linux's source by a second model.
