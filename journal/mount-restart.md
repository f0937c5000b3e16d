# Restarting a killed mount

Release 0.3.0 detached the dead mount, read the root directory and then mounted. In between, jobs saw the bare directory:
52 of 462 acknowledged saves went to the local disk.

| Option | Outcome |
| --- | --- |
| Make the bare directory immutable or mode 0 | Saved files still give `ENOENT`, and the mode does not stop root |
| Mount over the dead mount | go-fuse and `fusermount3` both `stat` the mount point first, which fails. Dead mounts pile up |
| **Mount at a staging directory, attach a copy beneath the dead mount, and detach that** | Chosen. In 10 restarts under a job, no `ENOENT`, and all 639 acknowledged saves were in Vulcan |

`MOVE_MOUNT_BENEATH` needs Linux 6.5. Older kernels bind the staging mount on top, and keep one dead mount beneath until
the new one ends. A user other than root can do neither, so that mount detaches immediately before it mounts.
