# Shared directories

## Problem

An open's kernel inode is fixed before the program shows whether it competes for a file or cooperates on it. The default keeps whole
versions, so five of 19 scripted mapping idioms got errors ([open-files.md](open-files.md)). Databases had five separate ways to share
bytes, and Berkeley DB's data files had none: concurrent `db_load` processes discarded each other's saves.

## Decision

A `CoherentView` is one kernel inode whose handles, readers included, are buffered and have one working copy. A lookup below a mark
returns it, and a table in package `applications` selects it for the opens of databases. A writable open claims the file with an
exclusive lock of the mount's session, which reuses the fencing of lost locks.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the mark is | A flag in the directory's attributes, which each path walk already returns. The mount follows its own parent pointers | An inherited flag in each inode needs a tree walk at each mark and rename. A `getxattr` per directory costs unmarked trees a call |
| Marks above a working directory | Read again, at most once a second, only for an `O_RDWR` open of an existing file | Doing so for every open costs the main job a call |
| Who enforces the claim | The shard, at each commit of a file that was ever locked exclusively | Mounts alone would miss hard links, Go clients and older mounts |
| Readers without a local writer | They have a clean working copy, so that a later writer can join | Ordinary readers cannot be converted: a version can have several views, and a mapping cannot change its inode |
| When SQLite's files are claimed | At the lock of the index | SQLite answers a failed read-write open with a read-only one, but repeats a failed lock |
| Read-only connections in WAL mode | They move to the newest version at each read lock, so only a running transaction delays a checkpoint | Sharing their inode would include `cp -a`, whose open has the same flags |

The rejected options were reasoned, not built.

## Results

On Linux 7.3, with a load average near 80 on 32 cores, all 19 idioms were right in 10 runs each. Four concurrent writers kept all
records with `db_load` (20), `tdbtool` (60), `mdb_load` (1,200) and SQLite in WAL mode (100), with and without a mark.

## What went wrong

- `initdb` failed below a mark. The claim of `postmaster.pid` at its open conflicted with the lock that the same mount takes for the
  server. Only the real program showed it. That file now has no claim of its own.
- The plan was to delete all code for databases. The view and the claim replaced the sharing rules, but the handover of an SQLite
  log between mounts and the check for a database that spans a restart concern several files, and stay.

## Gateways

Samba's share modes hold within one machine. A claim at every gateway's writable open would exclude a second gateway, but it would also
fail the saves of jobs, which must produce whole versions by default. So gateways claim only below a mark.
