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

## systemd

With its defaults, systemd killed a stopping mount after 90 s, and started no successor until then.

| Option | Outcome |
| --- | --- |
| An infinite stop timeout | The mount point gives `ENOTCONN` until the last job ends |
| A supervisor as the main process | Not built. It would avoid the timeout in systemd's log, and may suit a reload |
| **`SendSIGKILL=no` and a timeout of 1 s** | Chosen, with `Type=notify`, because systemd would have to guess the main process beside a predecessor |

The first version still lost the open files when it ran under a real systemd. After the timeout systemd sends SIGTERM again, and a second
signal ended the process. A test that sent one signal could not show that.

## Jobs that span a restart

Refusing a file to everyone while the predecessor writes it would break `tail` and shared logs for days, and so would hinder a reload. Only the
writer and its descendants are refused. Their working directories stay in the predecessor, so the records go both ways. They are in one
subdirectory per inode, which an open reads without a cache: a poll would miss a file that was just opened. A mount without a predecessor
pays one atomic load.

## The bare directory

A user other than root must detach before mounting, because `fusermount3` cannot move a mount or `stat` a dead one. It also needs a writable
directory, so a [placeholder](bugs/disks-7-restart-in-chroot-uncovers-mount-point.md) takes the path meanwhile.

The directory keeps no write permission after an unmount. Only the immutable attribute stops root, but it also makes `rm -r` fail. It is
therefore set for the permanent mount points of the unit and of `/etc/fstab`, and not for the temporary ones of demos and tests.
