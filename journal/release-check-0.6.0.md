# The check of release 0.6.0 against its promises

A model that wrote none of the code listed the promises, recorded what clients sent and got back while nodes failed, and checked each record.
Its recorder and checker are Python scripts outside this repository, and share no code with the [fault harness](../docs/internals/fault-harness.md).
All runs used one 32-core machine with Linux 7.3, a load average of 70 to 270, tmpfs, and one network namespace per node.

## Scenarios

Each has 3 metadata nodes and 4 mounts, and 2 to 3 minutes of load. Up to two storage nodes and one metadata node are faulty at a time: killed, stopped,
paused, cut off in one or both directions or from some peers, or restarted with an empty disk. Garbage collection cycles every 200 ms.
A run ends with `fsck`. Restarted mounts then read every object again, with two storage nodes and a metadata node killed.

| Scenario | Further faults and changes | Calls may fail |
| --- | --- | --- |
| Outages | Mounts are killed, stopped, reloaded, paused or cut off. All servers are killed, a majority is paused, or a minority is isolated. An S3 gateway is killed every 10 s | Only those of a faulty client, or in an outage |
| Tolerated faults | A mount is reloaded every few seconds | No |
| Coding | 13 storage nodes with two disks each. One or both disks fill, or one is lost. Blocks are coded after 2 s. The last audit is without three storage nodes | No |
| Upgrade | It starts on 0.5.0, and once on format 6. Servers and three mounts are upgraded in turn, and the faults follow | Only during the restart of their mount |

In the later runs of the first three, the cluster grows from 2 shards, one split after another, while backups are created and verified.

## Promises and counts

38 runs on successive commits recorded 880,485 operations and 2,232 faults. The last four, on commit 9cc2e92a, had no violation.

| Promise | Check | Operations |
| --- | --- | --: |
| Creates, renames and unlinks are linearizable, also in large directories | A search for a linearization of names, listings and moves of directories | 304,550 |
| So are modes, owners, times, attributes and permissions | The same | 56,391 |
| An open sees the last save, as one whole version | Each file is a register of unique values, written by `close`, `fsync`, `msync`, copies and renames, and read by `read`, `mmap` and `sendfile` | 148,057 |
| S3 clients and mounts see each other's changes at once | Puts, copies, multipart uploads and gets use such registers with the mounts. An ETag matches the bytes | Included above |
| Saved data survives, and garbage collection and coding drop no block in use | Files with repeated contents are saved, deleted and read | 94,578 |
| Appends occur once and in order | The final log against each append and read | 32,084 |
| Locks exclude, and lose no update | `flock`, `fcntl`, lock files and SQLite | 57,746 |
| A snapshot has one instant and never changes; a mirror restores it | Two totally ordered chains of saves and renames through random mounts. Each restore must be a prefix that was current during the command | 85,569, with 936 snapshots |
| A sealed tree is immutable, and is current on every mount after `unseal` | Writers and readers run through cycles of both commands | 42,845, with 945 seals |
| In a shared directory one mount writes, and its opens are coherent | Increments without a lock between mounts | 33,442 |
| Parallel writers of a new file merge, and no partial update is lost silently | Four mounts write disjoint ranges of new and of existing files | 18,296 |
| A cap holds, and fails no call | The rate of a user with 20 calls a second, over four mounts | 6,128 |
| An erased file is on no disk | One command erases 150 paths with history. A search of all node files finds markers of their bytes before it, and none of their bytes or names afterwards | 14 erasures |
| A split fails no call and changes nothing | All checks above, and a project's usage against its files | 301 splits |
| A minority refuses | No answer on its mount once the lease has expired | 17 partitions |
| A reload and tolerated faults fail no call | Every error needs a documented cause | 310 reloads |

**The checker can fail.** After a run it alters single replies of the record in 28 ways, such as a stale read, a lost append, a snapshot of
two instants or a write below a seal. It must detect each one, and does. Two alterations sometimes left a legal record, and were made stronger.

## Finds

No record had a lost save, wrong bytes or a stale answer. The run with the first find timed out before its audit, and is not counted.

| Find | State |
| --- | --- |
| A node missed a split, and another lost its disk 1.2 s after the first returned. The new shard had no majority until a declared loss | Fixed. A script for that sequence failed 1 of 6 runs before, and 0 of 24 after |
| `backup create` failed beside a series of splits | Fixed: a backup defers new splits |
| `backup create` fails if a metadata node stops while it reads the shards | Open, as in 0.5.0. The error is clear |
| A log without `O_APPEND` got `EIO` after an extension and a truncation on its mount, in 82 of 700 random programs | Fixed |
| After a change to the appenders' leases, `mmap` of a rewritten file gave `ENODEV` beside an idle descriptor | Already fixed when the check found it. 9,600 cases then passed |
| Lookups gave `ENOMEM` or `EINTR` in 32 of 13,800 calls beside renames of a directory with a mount, at 0.3 s between renames | A known issue, whose entry was too narrow |
| Each killed client delays `seal` until its session expires. A kill every 10 s beside changes of leader delayed it for over 100 s | Open. The manual states the wait for one client |
| The simulator does not detect a longer lease that is not logged, or a logged duration that is lowered early | Open. The unit tests of package `lease` detect both |

Four reports of the first runs were the checker's own errors, because the manual allows the result: `ESTALE` for a file that is still being written through a stopping
mount, the fence after a lost lock, and the refusals of `seal` beside a writer and of `erase` beside a backup. Each exemption names its cause.
Two runs also reported failed reloads, because the script still waited for a second mount.

## Other checks

| Check | Result |
| --- | --- |
| Data and backups of formats 1 to 6 | All open whole in `test/compatibility`, as do new ones of format 7 |
| 166 reproductions of the bugs of 0.4.0 | 153 pass. Seven fail as on 0.5.0, one needs the deleted `entry_cache`, and four now get an `EIO` that the changelog lists. One exceeded its timeout at a load average of 250, and passed in two other runs |
| 100 other reproductions | 89 pass, and nine fail as on 0.5.0. One passed its checks and failed in its own cleanup. One found the `ENODEV` above, and passes since |
| Reloads: 30 cases with locks, mappings, containers, databases, outages, and failed, killed or concurrent successors | All pass. A mount of format 6 refuses the reload and continues |
| Growth from 12 to 30 shards | Inodes, times, history, locks, claims, unlinked open files, a seal and a snapshot are unchanged |
| 1,440 reads of coded ranges, half of them with three damaged nodes | All right |
| The demo in a fresh clone | Passes |
| The Debian package, installed | Runs the wave and `mount -t vulcan`. It has the README, the changelog and the known issues, whose links to `journal` are dead there |

## Edits to existing tests

No test of `test/fault` became less strict. The deleted tests belong to deleted mechanisms or have replacements, so none was restored.
One limit rose: a restarted job may wait 20 s instead of 10 s, because a killed process now has 15 s for its save.

Eight tests changed from the result of a local disk to an error, so those programs worked on 0.5.0. The changelog lists these errors.

| Now | Tests, by their names in 0.5.0 |
| --- | --- |
| `EIO` | `UpdateBesideRewriteAndAppend`, `SeekToEndAfterRewriteAndAppend`, `PaddedAppendBesideRewriteIsKept`, `AppendBesideExtensionAndWrite`, `StoreMergesWithAWriteToItsPage`, `SeekToEndOfADisjointWriterBesideALongerMapping`, `DelayedSaveKeepsWritesOfALivingProcess` |
| `SIGBUS` | `WorkersWithOneHeaderKeepTheirStores` |

## Not checked

- Power loss, old or hung disks, clocks and other kernels. Only the project's own tests cover those.
- More than four mounts, so neither long leases nor leases under overload. Their code was only read.
- Separate machines, real disks and the promises of speed and scale.
- The shares of a saturated node, caps on bytes, mirrors in S3, the disk cache in an erasure, and restores of history under faults.
- Faults during the upgrade itself, systemd, the RPM package, and the reproductions for scale and for failed disks.
