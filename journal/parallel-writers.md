# Parallel writers of one file on several machines

## The problem

In 0.5.0 a save replaced the newest version as a whole unless `fcntl` locks covered it. The ranks of a parallel copy write disjoint chunks
without locks. A model that tested mpiFileUtils found that 18 of 18 runs of `dcp` and `dsync` on two mounts exited with 0 and left holes. Six
logged nothing, because a save whose extents covered its own size was not counted as discarding another.

Writers that compete for a file must still produce whole versions, and a save cannot say which kind its writer is.

## Options

| Option | Verdict |
| --- | --- |
| Merge all disjoint ranges | Two rewriters that call `fsync`, one forward and one backward, would mix. Not built |
| Fail every save that has missed one | Breaks concurrent `O_TRUNC` writers, and parallel copies still do not work. Not built |
| Merge in the client, with a conditional commit | One commit wins per round trip, so n ranks send O(n²) commits. Not built |
| Compare with each missed version in the shard | History may have dropped them. Not built |
| Merge fills in the shard, let rewriters win, fail the rest | Chosen |

## The design

A fill writes only to holes or past the end. Each version records how far back only fills lead to it (`fill_depth`). If that includes a
save's base, the newest version has all data of the base and of the missed saves. A save that covers none of that data is therefore a
disjoint fill. This takes one walk of the pages that its extents overlap, and no older version. It runs when the log entry is applied, so
retries and changes of leader need nothing new.

Each version also records its session, and the last version of another session. The shard leaves a save alone that has missed only
versions of its own session, because that client knows its writers' ranges since their opens. After a session has expired, its saves
count as another mount's, which can only add an error. Together the fields take about 6 bytes per file (calculated).

A large save reuses the drafts of locked-range merges. Its last commit checks the fills that arrived meanwhile against the draft.

A client of 0.5.0 does not say whether its writer is a rewriter. So its writes are never fills, and it never fails.

The client no longer undoes a local merge when another client's save overtakes it, since the shard now merges or refuses the result.

## What went wrong

- **Compaction.** Every eighth save may upload small neighbouring extents again, so a fill covers data of its base, or even looks like a
  complete overwrite. The writer now tracks those ranges, and the shard allows exactly that many covered bytes.
- **The first chunk of a copy over a shorter file** overwrites all of a nonempty file, so it wins, and its mount logs that. The first version
  refused it if the missed saves only filled ranges beyond its end. A model that tested this found that it also refused a rewriter whose
  competitor had extended the file or begun at its end. The same test found that an overwriter stopped being a rewriter once it had saved a hole.
- **A write of unchanged bytes.** The first version failed the close of a descriptor that had rewritten one byte with its old value while
  another mount replaced the file, which the matrix of whole versions does. After a conflict the client now compares its changes with its base.
  At first it then moved to the newest version, so a rewriter that called `fsync` after an unchanged header mixed two versions. It also dropped a
  write that restored the old bytes after the other save. Now it stays on its base, and its last write must precede the file's `ctime`.
  A write between two missed saves passed that check, as did one between a save and a `chmod`. So the writer must have missed exactly one
  version, and also precede its `mtime`. `touch` defeated that, so the write must also precede the base's replacement in the history.
  If the history lacks the base, the save fails.
- **An error is not always seen.** The assumption was that `EIO` from `close` makes a job fail. Open MPI drops it.

## Results

Open MPI 4.1.4 and HDF5 1.10.8 ran with 4 ranks on 2 mounts, once per cell, with OMPIO and ROMIO.

| Workload | New file | Existing file, OMPIO | Existing file, ROMIO |
| --- | --- | --- | --- |
| Independent writes, also after `MPI_File_set_size` to 0 or to the final size | Right | Wrong | Wrong |
| Collective writes | Right | Right | Wrong |
| Independent writes with `MPI_File_sync` | Right | Error | Error |
| HDF5, independent | Right | Wrong | Wrong |
| HDF5, collective or with flushes | Right | Wrong | Error |

"Wrong" is an exit code of 0 with a wrong file: see [mpi-existing-file](bugs/mpi-existing-file.md).

mpiFileUtils itself was not run against these rules, because neither Debian nor the available conda-forge packages have it. `test/mpi`
replays the calls of its `mfu_copy_file_normal` instead. That gives the right file for a new destination, and for one that is first
truncated by path, as `dcp --sparse` does. Over other existing files it gives the right file or `EIO`, unless one chunk covers the old file.

256 writers on 4 mounts made 1,024 saves of one file while each metadata node was paused in turn, for up to 2 s. No call failed, and the file
was right. Beside a mount of 0.5.0, a fill gave `EIO` if it was saved second. If it was saved first, the old mount discarded it and logged that.
