# Dropped groups, reopened FIFOs and uninspected devices (open)

- **Found by:** the project's own records of differences from a local disk.
- **Dropped groups:** reproduced. A thread that drops a group and keeps its user and primary group still has its access
  for up to 1 s, as the manual states. FUSE does not send supplementary groups, so the mount caches them from `/proc`.
  Reading `/proc` for every request would fix it, and was not tried. `TestAccessRules/DroppedGroupStopsCounting` is
  expected to fail.
- **FIFOs:** reproduced. A reader of a read-only FIFO reopens it for writing through `/proc/self/fd`. That open sends
  the mount no request, so only `kernel_permissions` refuses it. `TestAccessRules/FIFOCannotBeReopenedForWriting` is
  expected to fail.
- **Devices:** not run. With `allow_devices`, an open that the mount cannot inspect has the same cause.
