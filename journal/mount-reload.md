# Reloading a mount

An upgrade should leave running jobs their working directories, open files, locks and bind mounts. A restart does not: a stopping
mount answers `ENOTCONN` for its root, and exits with its last handle, although working directories and bind mounts may remain.

| Option | Assessment |
| --- | --- |
| **The predecessor stays beneath its successor, and serves its users** | Chosen. It has no state that must pass between releases, and each of its limits gives an error |
| The same, but detached, so that the kernel ends the connection | `getcwd` fails in a detached mount. Moved elsewhere, it would return a path that disappears later |
| The same, without the restart fence | The job would read the saved version of a file that it is writing, which is a wrong answer |
| The successor redirects a writer by a symbolic link into the predecessor | SQLite opens with `O_NOFOLLOW`, and `lstat` and `rename` cannot be redirected |
| The successor takes the FUSE connection, and forwards the requests for open files | One superblock, so no `EXDEV`. But two processes would each track the kernel's dentries, and a disagreement detaches mounts silently |
| The predecessor hands over its connection and all state | The only option that hinders no job. Every later change to package `openfile` would have to keep that state's format |

Only the first was built. Its cost is that a job's relative and absolute paths lead into two mounts, with `EXDEV` between them, and `ESTALE`
for a file that it is writing in the other. Saving that file on demand would remove the `ESTALE`, but publish a partial rewrite (resumes-1).

## Details

- **The handshake is a socket in `/run`.** The predecessor must record its writers before the successor serves, and undo that if the successor
  dies. A signal has no reply. An ioctl on the root needs a permission that `root_squash` can deny.
- **The last user.** The predecessor checks its handles, then the working directories and mount tables in `/proc`. It then lets the kernel
  free the unused dentries, and exits if only the root's nodes remain. That check is exact below the root. It comes last, because it
  drops cached pages. A process that holds only the root, by `O_PATH` or invisibly, gets `ENOTCONN`.
- **Propagation stays on.** With a private predecessor, each service with `PrivateTmp` would keep a copy of it for ever. Only a namespace in
  which the successor would hide another mount is made private.
- **Renames in progress.** A wave with 12 reloads of one of its two mounts had 7 failed jobs of 3,000: the successor attached between the two
  path walks of a `rename`. Answering the first walk with `ESTALE` would repeat it, but would also invalidate dentries that are in use. So the
  predecessor first holds every other request until those walks have ended. With that, 24 reloads failed none of 4,000 jobs, and the
  longest call took 0.21 s.
- **Covered mounts accumulate,** because the kernel unmounts only the top one. A restart removes them.
- **A bug found on the way.** The fence kept its table of recorded writers after it had removed their directory, so a second restart did not
  record them again.

The unit was run under systemd 252 on Linux 6.1: a reload beside a job, the change of the main process, a kill of the successor with its automatic
restart, a restart and a stop.
