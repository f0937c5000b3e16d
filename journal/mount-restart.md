# Restarting a mount

Release 0.3.0 detached the dead mount, read the root directory and then mounted. In between, jobs saw the bare directory:
52 of 462 acknowledged saves went to the local disk.

| Option | Outcome |
| --- | --- |
| Make the bare directory immutable or mode 0 | Saved files still give `ENOENT`, and the mode does not stop root |
| Mount over the dead mount | go-fuse and `fusermount3` both `stat` the mount point first, which fails. Dead mounts pile up |
| Mount at a staging directory, attach a copy beneath the dead mount, and detach that | In 10 restarts under a job, no `ENOENT`, and all 639 acknowledged saves were in Vulcan. A process killed in between left a dead mount in `/tmp` |
| **The same, but stage in a mount namespace that one thread owns** | Chosen. The kernel removes the namespace with the thread, so there is nothing to clean up |

`MOVE_MOUNT_BENEATH` needs Linux 6.5. Older kernels attach the copy on top, and keep one dead mount beneath until
the new one ends.

## A clean stop

SIGTERM used to unmount, so a stop and a start had the same window, only longer. The systemd unit avoided it by restarting
with SIGKILL, which lost the unsaved bytes of open files.

| Option | Outcome |
| --- | --- |
| Keep serving until no file is open, then exit | A busy machine never gets there |
| Exchange the mount for a dead placeholder | Only root can, and before Linux 6.5 it leaves two mounts |
| **Answer `ENOTCONN` for the root directory, and exit without unmounting** | Chosen. It needs no mount call, and a successor can replace the mount while its open files drain |

SIGINT still unmounts, since a person at a terminal sends it.

## What remains

A user other than root must detach before mounting, because `fusermount3` cannot move a mount or `stat` a dead one. The bare directory
therefore has no write permission for its owner, also after a failed restart. But `fusermount3` calls `access(W_OK)` with the ids that the
user's jobs have, so the directory is writable while it runs. The mount lists the directory afterwards and logs what it hides. That also
finds files that jobs saved before the first start.
