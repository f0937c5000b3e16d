# Commands for users without a key

## Problem

`history`, `restore`, `clone`, `du` and `quota list` opened their own session. That needs a machine's key, which opens every
file, so each deleted file became a request to an administrator.

## Options

Only the last was built; the others were rejected on paper.

| Option | Objection |
| --- | --- |
| A setuid binary | Flags, the environment and configuration files would all become privileged input |
| A certificate per user | It needs a second user directory, and storage nodes serve blocks to any certificate |
| A Unix socket with `SO_PEERCRED` and `SO_PEERGROUPS` | A second source of identity, which must repeat root squash and user namespaces. A container has the mount but not the socket, and a user who cannot reach the mount point could reach the socket |
| An ioctl on a directory of the mount | Its argument is limited to 16 KiB, so responses come in parts |

With the ioctl, the caller is the one that every other request has, and an open directory proves access to the mount.
The daemon runs the Go API as that caller, so the commands have one implementation.

## What the first sketch missed

- Paths that start at the mount's root would let a container leave its bind mount. They start at the ioctl's directory.
- The kernel passes an ioctl to a read-only mount, and FUSE does not say which bind mount was used. It does refuse `setxattr`
  there, so a call may write only after one.
- A process cannot be killed while the daemon holds its request. Each ioctl therefore returns within 200 ms, and the release
  of the directory cancels the work.
- `default_permissions` lets the mount leave unknown groups to the kernel, which does not see the files of a call. A call
  treats them as unknown.
- History was checked against the directories' present modes, which was enough for holders of a key. Opening a private
  directory would have exposed the files deleted from it. The modes at the time of the deletion now count too.
  The first fix checked only the directories of the given path. That missed a directory moved out of a private one, and the
  ancestors above a bind mount, so the check follows parents up to the mount's root.
- A user's copy kept mode 0640 but took the user's primary group, which opened a cohort's file to that group.
