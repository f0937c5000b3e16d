# Independent audit of the promises

A model that wrote none of the system listed its promises, wrote a new recorder and checker without reading the fault
harness's, and checked one against the other. It found nine bugs in the promises, all fixed, and seven places where the
docs promised more than the system does. The same model wrote the fixes, and nobody else has reviewed them.

## Method

The recorder is a standalone Go program of 1,000 lines that makes only POSIX calls. It is not in the repository.

- Each of 13 kinds of register has one writer, whose values increase: a file overwritten, edited in place, or replaced by
  rename, hard link, `copy_file_range` of an unlinked file or deduplicated content; a directory swapped or replaced; times,
  a symbolic link, a listing and an xattr. Readers on every mount use `read` or `mmap`, and some pause for up to 8 s.
- All mounts contend for two locked counters, one `O_APPEND` log and exclusive names, and save files that are read at the end.
- Every page names its version, offset and file size, so one read detects a mix or a wrong byte.
- A read must return at least the highest value of any operation that ended before it began. Recorders send each other their
  monotonic clocks over UDP, and "before" follows only from those messages. No two clocks are compared.
- After each run: `gc run`, a kill of all processes, `fsck`, and a read of everything with two storage nodes and a metadata
  minority down.
- As a check of the checker, a tenth of a passing record's final reads was deleted. It reported 1,703 losses.

Besides, 55 shell habits were compared with the local disk, 39 scripted scenarios were run, and the commands were tried
with valid and invalid input.

## Promises

| Promise | Checked by | Violations |
| --- | --- | --- |
| Data is saved at `close`, `fsync`, an unlock or an `O_SYNC` write | Final reads; scenarios | 3, 4, 5 |
| It survives two storage nodes and a metadata minority, empty or old disks, and power loss | Faults, then final reads | 9 |
| Creates, renames and unlinks are linearizable; paths are never stale | Exclusive names; directory, link and listing registers | 1 |
| An open after a save sees it | File registers | None |
| Whole versions, through `read` and `mmap` | Page contents; four concurrent writers | None |
| No wrong bytes | Page contents. The audit injected no corruption | None |
| GC spares saved files, open files, uploads, copies, clones and backups | Cycles every 100 ms with no retention; session expiry | None |
| A minority refuses | A mount and a metadata node cut off together | None |
| No call fails under tolerated faults | The count of failed calls | 2 |
| Appenders lose and repeat nothing | The log | 6 |
| Locks exclude across machines, and end with their holder | Counters; lost-lock scenarios | 7, 8 |
| An output is never older than its input; times are final at `close` | mtime comparisons | None |
| `ENOSPC` and `EDQUOT` reach `close`; a full cluster can free itself | Full capacity, full tmpfs disks, quotas | None |
| History, restore, clone, `root_squash` and `read_only` obey permissions | Commands as another user | None |
| A backup restores its files after they are deleted and collected | The documented steps | None |
| `status` exits 0 only when fully replicated; exit codes; the limits table | Commands | 9, and the minor ones |

Not checked: the Debian package and systemd units, `init` and `join` beyond bad input, certificate renewal, monitoring,
hot-block redirects, and all performance figures.

## Violations

| | What a client saw | Cause | Test |
| --- | --- | --- | --- |
| 1 | With no fault, 242 reads in 25 s resolved a directory's old name after its rename on another mount had returned | For a subdirectory on another shard, the lease on its mode passed for a lease on its entry, and the kernel cached the entry | `RenameOfBusyDirectoryOnAnotherShard` |
| 2 | One `rename` of a busy directory gave `ESTALE` under tolerated faults | The mount uses `ESTALE` to make the kernel retry. A delayed retry can meet a new grant and get it again. This cause comes from reading the code | `TestRepeatedRenameIsNotRefusedAgain` |
| 3 | An `O_SYNC` write returned unsaved. The Go API ignored the flag, and now refuses it | The kernel sends no FSYNC after direct I/O | `SynchronousWriteSaves` |
| 4 | A counter in a shared mapping lost updates under `flock` | An unlock did not write back dirty pages | `UnlockSavesMappedWrites` |
| 5 | The next holder of an `fcntl` lock read old bytes | The lock ended through another descriptor, and only that one was saved | `UnlockThroughAnotherDescriptorSaves` |
| 6 | An `O_APPEND` and `O_TRUNC` open erased other appenders' lines, in the Go API too | The unsaved truncation made its first save a replacement | `AppendsAfterTruncatingOpensLoseNothing` |
| 7 | After an outage, every `flock` of a file blocked for good | By the code, a waiter's timed-out call can take the lock unrecorded, so `close` does not release it | `TestCloseEndsLockOfWaitThatTimedOut` |
| 8 | The same after a `close` during an outage | Nothing repeated a timed-out unlock, and an outage expires no session | `LockThatIsClosedDuringAnOutageEnds` |
| 9 | With 5 metadata nodes, a shard was lost for good when two disks were emptied while `status` was healthy | A restarted, intact replica was silent for over 5 s, which the code allows only during its replay. It deleted itself at the leader's invitation, and had reported itself settled | `TestN6IntactReplicaOutlastsASlowReplay` |

Minor: `bench --mounts` created a mistyped path and measured the local disk; an administrator could revoke its own
certificate; a missing flag of `quota set` gave exit code 1. Left as they are: the quota of a removed directory stays in
`quota list`, and a failed `restore` can leave an empty directory.

Violation 1 needs a directory that is busy, on another shard than its parent, and renamed. The existing tests never had all
three. Violation 9 appeared in the only run with 5 metadata nodes, on an overloaded machine, but does not depend on the count.

## Limits that the docs now state

Release 0.1.0 behaves like this. [wrong-answers.md](wrong-answers.md) says which of these were fixed afterwards.

- A call that failed with `EIO` can take effect later. A `utimens` from a cut-off mount undid a newer one 1.9 s after it had
  failed; TCP had kept retransmitting it. The runs with a 2 s client timeout saw 5 such reads, and the checker allows them.
- A lock on a directory excludes only on one mount, and `..` and `getcwd` follow a moved directory's old path. The kernel
  answers these itself.
- `tail -f` stalls if it has seen a local appender's unsaved bytes and another append is saved before them.
- A reopen through `/proc/self/fd` within 50 ms of the thread's own lookup can show the version of that lookup.
- `dd of=file` saves an empty version first, so that is what a later `ENOSPC` leaves.
- A late save can set `mtime` back.
- `sync` and `rename` do not save an open writer.

## Runs

One overloaded machine, 8 of its cores: 3 metadata nodes, 6 storage nodes, 4 mounts and 2 recorders. A tolerated fault hits
two storage nodes and a metadata minority at once. Every failed call is recorded; they are allowed only under other faults.

| Code | Faults | Operations | Result |
| --- | --- | --- | --- |
| b2c2970 | None | 39,217 | Violation 1 |
| f5c6795 | 7 tolerated: kill, pause, cut, empty and old disks | 64,232 | Violation 2 |
| f5c6795 | 11: mounts killed, paused and cut off; all servers or a majority killed | 40,280 | Pass |
| aeedcd5 | 13: also full disks and minorities; 4 s client timeout | 104,473 | Violation 7 |
| 05c6aad | 12 and 14 of those; 2 s client timeout | 102,390 and 108,743 | Pass |
| 05c6aad | 5 tolerated; mounts in their own PID namespace | 40,951 | Pass, no failed call |
| After f133648 | 26 of 13 kinds | 231,071 | Pass |
| After f133648 | 16 tolerated, with drains, removals and backups; `spread` placement | 189,939 | Pass, no failed call, slowest save 1.8 s |
| After f133648 | 8; no leases, `kernel_permissions` | 43,217 | Pass, no failed call |
| ed58fc9 | 10 tolerated; 5 metadata nodes | Not completed | Violation 9 |
| b7f8096 | 13 tolerated; 5 metadata nodes | 114,806 | Pass, no failed call, slowest save 3.5 s |
| b7f8096 | 9 of all kinds; 4 s client timeout | 96,933 | Pass |

The shell habits and scenarios were repeated at b7f8096. Ten habits still differ from a local disk, and two scenarios fail
their strict expectation. `docs/posix.md` states each, except that `chmod` of a removed and collected directory gives `ESTALE`.

On separate machines, at ed58fc9 and so before the fix of violation 9: 3 metadata, 6 storage and 3 client machines with 6
mounts, GC every second, 40 s of load. One metadata node's clock was 1 h ahead and one client's 2 h behind. The faults were
two one-way partitions of 8 s, one destroyed storage machine, and then power loss on all machines. The system's author ran
this, not the auditor.

| Recorder | Operations | Result |
| --- | --- | --- |
| The audit's | 55,672, with 23,330 reads ordered after another machine's operation | Pass, slowest save 2.29 s |
| `vulcan-faulttest`, at the same time | 72,231 | No violation, longest call 2.28 s, clock uncertainty 12 ms |

`fsck` was clean after repair.
