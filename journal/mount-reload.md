# Reloading a mount

**No reload is implemented.** This analysis comes from reading the restart code and its tests. Nothing in it was prototyped or measured.

An upgrade should leave running jobs their working directories, open files, locks and bind mounts. A restart does not: a stopping
mount answers `ENOTCONN` for its root, and exits with its last handle, although working directories and bind mounts may remain.

| Option | Assessment |
| --- | --- |
| The predecessor serves until the kernel ends its connection | A small change, but a job's relative and absolute paths then lead into two mounts |
| The same, without the restart fence | The job would read the saved version of a file that it is writing, which is a wrong answer |
| The same, and the successor forwards the files that the predecessor has open | One working copy, but still two kernel inodes, whose shared mappings have separate pages |
| The predecessor hands over its FUSE connection | One superblock, no mount call and no fence. Node ids, handles, working copies, locks and the session must pass between releases |

Two tests state what the first option would cost. In `TestJobThatSpansARestartGetsNoStaleVersion`, a job gets `ESTALE` from `open`, `stat`
and `truncate` by absolute path of a file that it is writing, even one that it creates by relative path after the restart. In
`TestDatabaseIsNotSplitBetweenAMountAndItsSuccessor`, a database in use in one mount is refused in the other. So only the handover can
leave every job unhindered. The first option should suffice for jobs whose paths all stay in one bind mount.

## What the first option needs

- `lifecycle.PrepareMount`, `Mount.Attach` and `mountAsRoot` replace only a dead mount. They must replace a running one, and only once the
  successor can serve, so that a failed start leaves the predecessor attached.
- Before Linux 6.5 the successor is attached on top, so each reload leaves another covered mount, whose connection does not end by itself.
- The predecessor calls `MarkStopping` first, but not `Server.Stop`, and reverts that if the successor fails.
- The predecessor releases the disk cache and its addresses, and reports the successor to systemd as `MAINPID`.
