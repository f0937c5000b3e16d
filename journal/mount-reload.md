# Reloading a mount

An upgrade should leave running jobs their working directories, open files, locks and bind mounts. A restart does not: a stopping
mount answers `ENOTCONN` for its root, and exits with its last handle, although working directories and bind mounts may remain.

## Options

| Option | Assessment |
| --- | --- |
| The successor attaches on top, and the predecessor serves its users beneath | Built first, and replaced (commit ebe0d7c0 has it). A job's relative and absolute paths led into two mounts. `do_renameat2` and `do_linkat` give `EXDEV` between them without a request, and a file that the job was writing in one had to give `ESTALE` in the other |
| The same, with a symbolic link that redirects old jobs | SQLite opens with `O_NOFOLLOW`, and `lstat` and `rename` cannot be redirected |
| One connection, and each job's requests go to one process | Needs a guess from `/proc`. Both processes would track the kernel's directories, and a disagreement detaches mounts silently |
| **One connection. All directories move to the successor, and each other node stays with the process that made it** | Chosen. One process tracks the directories, and one serves all users of a file |
| The predecessor hands over all state | Every later change to package `openfile` would have to keep that state's format |

## Details

- **What passes between releases** is the kernel's own requests, and one record per directory (package `handover`). Each process has its own range of ids,
  so the id of a node or handle names its process.
- **The pause.** The directories are copied while no request can change them. Requests that only use a file, such as a wait for a lock, continue.
  A blocked `read` of `/dev/fuse` cannot be cancelled, because Go installs its signal handlers with `SA_RESTART`. So the predecessor calls `statfs` once
  for each of its readers, and passes on what they have read.
- **Which files stay.** If every file with a node stayed, a reference that some job always has open would keep the old code running for ever.
  So a file moves once its only handles are plain readers from after the reload.
- **Databases.** The rules for SQLite, LMDB, Berkeley DB and PostgreSQL span several files, and need them in one table. Release 0.6.0 took new names beside a file
  that was open read-write or locked before the reload, which [split closed databases](bugs/pipelines-8-reload-splits-database.md). A directory now moves as a whole.
- **Unused files.** Only `FORGET` shows that no `O_PATH` descriptor or bind mount remains. The predecessor cannot invalidate its entries, since it does not
  know their present names. It frees all unused dentries instead, at doubling intervals, because that drops the successor's pages of closed files too.
- **A kill of any process aborts the connection.** The reader does not know which requests a killed predecessor had read before the reload.
  The first design let the predecessor's jobs survive a kill of the successor; this one does not.

## Measurements

Thirteen jobs ran for 40 s through 33 reloads, on a machine with a load average above 100. Each checked its results through relative paths,
absolute paths and a second mount: renames and links of open files, SQLite in four modes, shared mappings, appends from both mounts, renamed
working directories, `git` and large writes. None failed. The longest `vulcan mount --replace` took 0.33 s.
