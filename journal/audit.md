# Independent audits of the promises

Each audit had its own auditor: [0.4.0](#release-040), [an earlier state of 0.4.0](#an-earlier-state-of-040),
[0.3.0](#release-030), [0.2.0](#release-020) and [0.1.0](#release-010).

## Release 0.4.0

A model that wrote none of the system found no lost data, stale name or stale open. It found one promise of the manual that
was too strong, and two wrong checks in the fault harness.

### Method

The recorder of the earlier audit ran again, with three new workloads. It is not in the repository.

- **Registers.** Each of 32 has one writer and increasing versions. Twenty are popular paths that are renamed, moved,
  exchanged or given a new owner, half of them in directories that keep gaining entries. Twelve are files that change several
  times a second. Four processes with up to 70 Go sessions each poll them from the mounts' networks. A read must return at
  least the version that any earlier call wrote or saw. Counters in shared memory order the calls.
- **Open readers** on all mounts call `pread`, `fstat` or `sendfile` after each append has returned.
- **A counter under a lock** in another directory is replaced by the holder's child processes, while sessions expire after 5 s.

In the runs with registers, the clients' clocks run 1.45% slow and the metadata nodes' 1.45% fast. Those nodes have one
processor, so that their load passes the threshold from which entries go only to a majority.

A partition alone hardly tests a deposed leader, because it steps down about when its successor may first change a key.
The recorder therefore pauses a leader and one client machine for 4 s, and resumes both while the leader is cut off from its peers.

### Promises

The lists of the earlier audits still apply. These are new, or have a new implementation.

| Promise | Checked by | Violations |
| --- | --- | --- |
| A read whose majority the client confirms is linearizable, as are the leases that it grants | Deposed leaders, with 3 and 5 replicas, and during drains among 5 nodes | 0 |
| A replica with an old or empty disk confirms no deposed leader | One of 3 or two of 5 return so, and reach only that leader and its clients | 0 |
| Entries that go only to a majority survive | The same runs, and kills of all metadata nodes | 0 |
| A long lease on a popular path is never stale, also after a relayed extension | 280 sessions; 70 are cut off while all metadata nodes restart once or twice | 0 |
| A planned transfer outlasts the long leases | Leaders return to a node while holders are cut off | 0 |
| A tunnel changes no answer | Two client machines lose one node, then another node pauses; `mount-links` | 0 |
| A lost lock's holder and its descendants change nothing | No two holders confirm one value of the counter | 0 |
| Leases tolerate 3% between clock rates | The runs with registers; `minority-drift` | 0 |
| An open reader sees an append when its save returns | The open readers, with and without faults | 1 |
| An upgrade from 0.3.0 fails no call | `upgrade`; the trees with one mount of 0.3.0 | 0 |

Reading the code of confirmed reads, held entries and long leases found no fault. Two properties matter.
A node publishes a term before it sends a vote
in it. Raft 3.7.0 never clears or overwrites the slice of entries in a message that the leader still holds back.

### Findings

1. **`fstat` returned the old size 18 ms after another mount's append had returned**, with 280 sessions and a cut link. The manual
   exempted only `sendfile`, `splice` and `copy_file_range` on a mount without a reader lease. But such a mount also keeps attributes for 100 ms,
   as in 0.3.0. That this mount had no lease is an inference; no run without faults showed a lag. The manual states the bound again, and
   the recorder checks it. The cache stays, because without it each `stat` would cost an overloaded shard a second call.
2. **The harness reported a timeout as wrong data.** Under `lose-majority`, two restores gave `client.ErrUnavailable`, which is not an errno.
   It now counts as `EIO`, so tolerated faults forbid it and `status` must report it.
3. **The harness reported that `status` was healthy while a call failed.** The call had waited 10.07 s for a majority, but was recorded
   as 15 µs at its end, after the outage. Its interval now covers the call.

### Planted bugs

| Bug | Recorder | Tests in the repository |
| --- | --- | --- |
| A follower in a later term confirms a read | 80 violations in 3 faults | Not run; the simulator injects this bug itself |
| A suspension drops the popular hashes | 59 stale answers | Fail |
| A recalled hash leaves the log at once | 326 stale answers | Fail |
| A long name under a short directory lease | Not run | Passed. `TestN5NameLeaseIsShortUntilItsDirectoryKeyIsLogged` now fails |

### Changed tests

| Change | Verdict |
| --- | --- |
| d44137c, short copies | As strict. A short count still fails unless the cluster was full, and the saved prefix and `close` are now checked |
| 07a9318, a restart in each round of the entry cache tests | As strict: each round still waits until the kernel caches the path. It hides no wrong answer, but it does avoid a cost of the product. A healthy mount with `entry_cache` counts as slow after three recalls, and then gets no lease on changed inodes for 30 s. The option is off by default, and this is not fixed |
| 59c49cc, an append during the pause | As strict. With the invalidation moved back under the file's lock, the test deadlocks and fails |
| 7953176, a gateway's writers | Stricter. The old expectation was a mix of two versions |
| `wave-overload`; the simulator's settings; the repair tests | Stricter, or as strict |
| 5a05f27, a failed batch of extensions | An intended change of the number of calls. A lease that is not extended only expires |

### Runs

All ran on one shared machine of 32 cores, at load averages of about 200 to 500.

| Commit | Run | Operations | Result |
| --- | --- | --: | --- |
| 78b8b61 | `random --faults all --retention 10s` | 448,981 | Finding 2 |
| 78b8b61 | Five runs with registers | 1,066,000 reads | Finding 1 |
| 9e66f0d, before its rebase | The whole audit: 16 runs, with the 35 faults of `random` in four parts | 301,039 of the harness, 741,000 register reads | No violation. In one run 98 forks failed, because the machine had no free process ids |
| 6dc7a7a | The same | 406,508; 893,000 | Finding 3 |
| 6dc7a7a | `lose-majority` 10 times, class `retained` | 1,724 | Passed, with 13 `EIO` |
| f31e9f6 | The faults and seed of finding 3 | 162,590 | Passed |
| f31e9f6 | The whole audit, in 292 s | 516,613; 1,239,000 | Passed |

Five reads that overlapped a change matched no state. Two listings of a large directory missed a name during its rename, which
the manual allows. Three calls of `stat` saw a link count of 0 during an `rmdir`, because a path walk is not atomic.

### What the audit got wrong or cannot see

- The first registers identified a version by `EACCES`. A client leaves every denial to the shard, so two runs tested no long lease.
  They now use `readlink` of a directory, and a run fails unless cut-off clients answer from leases after 1.5 s.
- No counter shows that a leader held entries back, and the upgrade ran with few clients, so without long leases.
- Old disks were file copies, which a node recognizes. Nothing ran on separate machines or through the SMB gateway.
- Under successive faults, a few changes of registers took over 20 s. None failed.

All 16 runs passed again on 3b7b03b, after the last fixes of locks, with 515,000 operations of the harness. The system's author ran that
repeat, and was the second reviewer of the changes for findings 2 and 3.

## An earlier state of 0.4.0

A model that wrote none of the system found two wrong answers from `stat`, and no lost data, stale name, stale content or
cycle. Both are fixed and have tests.

### Method

The recorder is new, and not in the repository. It runs 3 metadata nodes, 5 storage nodes and 4 mounts on the harness's
testbed. One mount has a project-scoped certificate, or is of release 0.3.0. Every few seconds it pauses or cuts off a
mount, kills or pauses three servers, isolates a metadata node with or without a mount, or kills all metadata nodes.

Its main check is differential. Each of about 20 small trees gets one sequence of 17 kinds of change, as root or as a user,
on changing mounts and on a local directory. All mounts keep reading it. Each `stat`, read, listing and `getxattr` must
give the local directory's answer for a state that existed during the call. The harness compares only inode numbers and
contents, which is why it had missed both faults.

### Promises

| Promise | Checked by | Violations |
| --- | --- | --- |
| Durability, whole versions, no wrong bytes, appends, times, history, `status` | `random --faults all --retention 10s` | 0 |
| Safe garbage collection; a minority refuses; no call fails in an upgrade or beside a faulty mount | `churn`, `minority`, `upgrade`, six `wave-mount-*` without rates | 0 |
| A lease is never stale; a change of mode, owner or ACL is in force on return | Trees that change every 20 ms to 5 s, and with 270 further sessions after 80 s without a change | 1 |
| A split changes no answer, and a listing has each entry once | Trees whose directory splits during the run | 1 |
| A rename makes no cycle | 2 to 4 mounts move directories into each other at once, beside `mkdir` and `rmdir` | 0 |
| Locks exclude, and their holders see the newest version | Counters under shared and exclusive `flock` and range locks | 0 |
| Disjoint ranges and shared mappings merge | Four opens on one mount, read elsewhere after each `fsync` | 0 |
| A quota saves every accepted byte, and its overshoot is bounded | Two mounts fill 4 MiB. In a partition they stored 1.98 times that, within the stated bound | 0 |
| A restore gives the tree of one instant | Random trees, compared by contents, modes, owners and ACLs | 0 |
| A scope allows everything inside its projects, and nothing outside | The scoped mount ran the same load, and got `EACCES` elsewhere | 0 |

### Violations

1. **A wrong link count persisted on one mount**, 7 times in 135 s. A transaction advances the ctime when it prepares, and
   lowers the link count when it resolves. The mount ordered states by ctime, so it kept one that it had seen in between.
2. **`stat` of a split directory returned an mtime that had been replaced.** The leader read the directory, a concurrent
   `utimensat` cleared the mtimes of the partitions, and the leader then read those. It now reads the directory again
   afterwards, which costs one more round trip to a majority.

The manual now states three limits that the audit met: a rename between two links of one file, the link count of a split
directory during a rename, and `ENOSPC` when one of three failure domains is full. When two errors apply to a call, a mount
may report `ENOTDIR` or `EISDIR` where a local disk reports `EACCES`. POSIX allows that.

### Changed tests

| Test | Verdict |
| --- | --- |
| The deleted tests of `leasecache` | **Weaker.** Three of four planted bugs passed the simulator and the unit tests. Three new tests now catch them |
| The extension of a lease by a leader without a majority | **Untested** in the new protocol. It has a test now |
| `TestInterruptedRestoreCanBeRepeated` | **Weaker:** `Merge` would have completed a partly published tree. It runs without it again |
| The G4 timer test | **Weaker:** it had lost the session at exactly the timeout. Restored |
| A full rack, moved to `full-cluster` | Accepted, because `df` and the placement count failure domains. But that fault permits any failure, not only `ENOSPC` |
| `shared_leases_test.go` | As strict, but now only for the protocol of 0.3.0. The simulator and `shard/leases_test.go` cover long leases |
| Three corrections of the simulator's lease check | Right. After a rename that changes nothing, a stale name is detected at the next resolution, not at its intent |
| `minority`, `TestOutages` | As strict as leases allow: a refusal is required from one lease duration on. `minority` forbids a stale answer before that |
| The moved tests of `lease`, `shard` and adopted versions; failure domains; `TestFullStoresGiveENOSPC`; `writeAcrossExpiry`; the clock and backup tests; `TestRestoreOfTree` | As strict |

### Runs

| Commit | Run | Operations | Result |
| --- | --- | --: | --- |
| 5bb0dd0 | `upgrade` | 140,095 | Passed, as did `minority` and `churn` |
| 5bb0dd0 | `random --faults all` | 1,076,487 | One search was undecided, because 41 creates with `ENOSPC` counted as unknown outcomes. The checker now requires that they have no effect, and the same history is linearizable |
| 421fb12 | The recorder, three runs | 750,000 reads | Both violations |
| 2d2ed46 | The recorder, two runs | 875,000 reads, 22,000 changes | Passed, as did `minority` and a short `random` |
| a2a12a4 | Long leases: a cut-off holder, then one with a killed metadata node | 351,000 reads, 587 changes | Passed |

The audit's recorders, `minority` and `random` ran again on 94ef78b, after the last fix of a wrong answer, and passed.
[separate-machines.md](separate-machines.md#power-loss) has the power losses, which the system's author ran.

### A wrong check of `ENOSPC`

`random --faults all --duration 240s --seed 633198764` on 6eef233 reported wrong data in three new files. The last write of each
gave `ENOSPC`, and each kept the 4,198,304 bytes accepted before. [space.md](../docs/user/space.md) specifies that. The harness accepted the whole content or
none, which was also too lax: it passed a file that held refused bytes, and a refused rewrite that took effect.

Now a refused write must have no effect, a new file whose `close` succeeds must hold exactly the accepted bytes, and the
`close` of a refused rewrite must fail.

| Run with the new check | Operations | `ENOSPC` | Prefixes audited | Violations |
| --- | --- | --- | --- | --- |
| The failed command | 330,878 | 259 | 0 | 0 |
| All 35 faults once, 10 s retention | 655,845 | 156 | Not counted | 0 |
| `full-cluster` only, two runs | 83,457 | 9,649 | 1 | 0 |
| A variant, not committed, that leaves 500 to 1,000 MiB per storage disk and stalls four times as many uploads | 37,335 | 251 | 14 | 0 |

A saved prefix is rare under `full-cluster`. The fault also takes the write reserve, so `close` usually fails too.

Working out what a refused `copy_file_range` must leave found a fault of the product. Under a quota of 10 MiB, a copy of
11 MiB returned only `EDQUOT`, and `close` then saved 8 MiB. It now returns the short count first.

### Clock rates and slow disks

The build overlay scales the runtime's monotonic clock and the boot clock of leases. A planted drift of 40% each way passed
`random` with `clock-rate-partition`, probably because the workers of a cut-off mount block in their first uncached call and never
read from a lease. `minority-drift` polls leased names. It reported a stale open in both runs at 10% each way, and passed
both at 1.45%.

For slow disks, a cgroup limit would need changes outside the sandbox, so the harness serves the loop image through FUSE.
Single runs on a shared machine, at 20 operations/s:

| Disk of | Named after | Longest call | Jobs per hour | With the node killed |
| --- | --- | --- | --- | --- |
| A metadata node | 5.4 s | 1.1 s | 139,000 | 128,000 |
| A storage node | 12.5 s | 0.3 s | 154,000 | 147,000 |

### What the audit got wrong or cannot see

- The recorder at first missed a planted server bug that waits 1 s instead of 7 s for a long lease, because a cut-off mount
  stopped answering within 1 s. A short lease on a directory becomes long only if the mount has the directory's current
  attributes, and a new entry outdates those without a recall. Such an ancestor keeps its short lease, which costs calls but
  no correctness, and is not fixed. With one `stat` of each ancestor, the recorder reported 44 stale answers from that server.
- The recorder skews no clock and expires no session. A read that overlaps a change and matches no state is only listed,
  because a path walk is not atomic.

## Release 0.3.0

A model that wrote none of the system found one violation, and wrote its fix and test. At e21bdf4, 5.9 million recorded
operations had no violation.

### Method

The recorder, checker and fault driver are new, and not in the repository. Three mounts and two or three Go API sessions write.
About 300 more sessions read, except in the runs marked *few sessions*.

- Eight kinds of register have one writer each: a file that is overwritten, or replaced; a file that is created, renamed, linked
  and unlinked across shards; a directory that is created, filled, emptied and removed, fast and slow; a directory that is moved,
  exchanged or given a new owner. Some readers make only calls that a lease answers, so they keep reading while cut off.
- All writers contend for four names and for one directory's `rmdir`, and a search looks for a linearization. They share two logs
  and two locked counters, and save files, duplicates of deleted ones among them.
- GC pauses 500 ms between cycles, with no retention. Every run ends with a power loss of all servers, `fsck` and final reads. On one
  machine, those run with two storage nodes and a metadata minority down.
- The checker found all 23 violations planted in a passing history. With a server that skipped the wait for inherited shared leases,
  it reported 539 stale reads. It also found the known false `EEXIST` of 0.2.0's mounts, which the upgrade runs then excluded.

### Changes to the promises

The lists for 0.2.0 and 0.1.0 still apply. These are new, or have a new implementation.

| Promise | Checked by | Violations |
| --- | --- | --- |
| A staged `unlink` or `rmdir` is linearizable, also in listings, link counts and backups | Registers and contended names; `fsck` of 8 restored backups taken under load | None |
| Leases are never stale when successive leaders share one wait, or renewals end early | Two cut-off clients while two to four metadata nodes fail in turn | None |
| An open sees every saved append; so does a reader that takes a lock; `RWF_APPEND` loses nothing | The logs | 1 |
| Lock conversions save and do not deadlock; a reopen sees the last save | Counters; reads of `/proc/self/fd/N` | None |
| The loser of a `RENAME_NOREPLACE` gets `ENOENT` | Contended names; six processes that claim 1,200 names | None |
| An open after `munmap` sees the mapped writes; a read-only SQLite connection mixes no transactions | Scripts, without faults | None |
| Repair restores three copies past full owners, with nodes over 60% full | Two full disks of eight, then empty and old disks | None |
| An unstable control leader restarts the timers once | A killed mount's lock ended within 36 s, with a session timeout of 30 s | None |
| A late report of a rollback costs no majority | Old and empty disks, with restarts while cut off from one peer | None |
| A rolling upgrade from 0.2.0 fails no call, except on a mount that restarts | Faults at one and two upgraded metadata nodes, and at three storage nodes | None |

Not checked: LMDB, `RWF_NOAPPEND`, `CopyRange`, kernels before 6.6, an initial member's return without other initial members, two rollbacks during one
recovery, and the evenness of balanced weights. Not repeated: corruption, quotas, `ENOSPC`, history, clones and drains. A minority's
refusal was checked only as the absence of stale answers. Old disks were file copies, which a node recognizes, and not disk images.

### Violation

With no fault, a reader reached the end of a log at 48 lines, although line 50 had been saved before its open. A closed appender's node
was reused for readers while the kernel's size omitted other mounts' bytes, and notifications can void the replies that correct it.
LOOKUP no longer returns such a node, and its next GETATTR repeats the size. `OpenAfterMovedAppendSeesSavedSize` fails without that.
It reaches the node by a reopen. The open by name failed once, and 21,000 tries of a script did not repeat it, so that its cause is
the same is an inference.

Within the promises, but slow: under successive failures of leaders, a change of a shared directory took up to 26 s, and 39 s in
the upgrade run, on an overloaded machine. On separate machines it took 12.6 s.

Three reports were the audit's own errors. A `stat` can see a link count that is newer than its lookup. An old disk was copied without a
sync before a power loss, and the node refused the damaged log. Two early runs on separate machines read eight registers that
had not been created, which were then excluded. Four early local runs with the first two errors are not counted below.

### Runs

One overloaded machine has a network namespace per process and an ext4 image per server. The separate machines are 3 metadata,
6 storage and 3 client machines. *Tolerated* and *severe* are as for 0.2.0.

| Code | Machines | Faults | Operations | Result |
| --- | --- | --- | --: | --- |
| 15b07aa | One | None | 31,584 | The violation |
| 6531520 to f6f2c4f | One | 21 runs of the kinds below; also `entry_cache` and a 1 s client timeout | 10,462,305 | Pass |
| 0b0a2d2 with the fix; c2f9074 | Separate | Upgrade of the servers, with faults; severe | 440,513; 493,850 | Pass |
| e21bdf4 | One | 39 tolerated | 1,023,114 | Pass, no failed call |
| e21bdf4 | One | 30, mostly severe; 2 s client timeout | 417,127 | Pass, 36,289 failed calls |
| e21bdf4 | One | 9 series of failing metadata nodes, with cut-off lease holders | 399,101 | Pass, no failed call |
| e21bdf4 | One | Upgrade from 0.2.0, with 33 tolerated | 915,364 | Pass, 192 failed calls at the mounts' restarts |
| e21bdf4 | One | Few sessions: 16 old or empty disks; 11 tolerated, with 5 metadata nodes and `spread` | 522,711; 277,525 | Pass, no failed call |
| e21bdf4 | One | Few sessions: full disks and 10 tolerated; backups | 238,982; 47,696 | Pass, no failed call |
| e21bdf4 | One | Few sessions: a paused control leader and a killed mount | 82,492 | Pass, 137 failed calls on that mount |
| e21bdf4 | Separate | Tolerated | 1,474,522 | Pass, no failed call |
| e21bdf4 | Separate | A minority with clients; two power losses of all servers; 3 s client timeout | 526,086 | Pass, 3,457 failed calls |

One fix of the mount followed, so the run with tolerated faults was repeated on one machine at 448d854: 717,340 operations and 19 faults,
with no violation and no failed call. On 6 cores of a busy machine, the slowest directory change took 14.8 s and the slowest save 10.5 s.
Neither was examined.

## Release 0.2.0

A model that wrote none of the system found two violations, both fixed, and one limit that the docs did not state. The same
model wrote the fixes, and nobody else has reviewed them. At the final code, 19482d1, 6.2 million recorded operations had no violation.

### Method

The recorder and checker are a new Go program of 1,400 lines, which is not in the repository. It makes the same calls through
mounts and through the Go API.

- Ten kinds of register have one writer each, whose values increase: a file overwritten, replaced from another shard, or read by
  many clients at once; a file or directory that moves between shards under numbered names; an exchanged directory, slow and fast;
  a directory's mode as another user sees it; an xattr; a time. Absent names and listings count as observations. Giving each
  operation the lowest value that it and its predecessors allow decides linearizability.
- All clients contend for four names in three directories, with create, unlink and three kinds of rename. A search looks for a
  linearization. They also share a log and a locked counter, and save files of which half are duplicates of deleted ones.
- After a failed write, the writer often reads the register. If the write is absent then, it must never appear.
- 280 further Go API sessions only read, which turns on shared leases and follower reads. The metrics confirmed follower reads,
  redirects and sweeps. Shared leases showed as 8 s waits after a change of leader.
- GC runs every 300 or 500 ms with no retention. Every run ends with a power loss of all servers, `fsck` and a read of everything.
  On one machine, that read runs with two storage nodes and a metadata minority down.
- On one machine, each process has a network namespace, and each server an ext4 image that a power loss shuts down without a flush.
  On separate machines, each call's interval is widened by the measured bounds of its clock's offset.
- The checker found all of 15 faults planted in passing histories, among them a stale read, both names or neither name of a rename,
  a late effect, a lost update, a lost file, a repeated append, and an answer from a minority.

### Changes to the promises

The [list for 0.1.0](#promises) still applies. These are new, stronger or checked for the first time.

| Promise | Checked by | Violations |
| --- | --- | --- |
| A staged rename is atomic, also in a backup | Moving files and contended names; 16 backups under load, each restored | None |
| Shared leases and follower reads are never stale | Directory, mode and name registers | None |
| No call fails under tolerated faults, with hundreds of sessions too | The count of failed calls | 2 |
| A call that failed with `EIO` does not undo its client's later calls | Registers, with client timeouts of 2 s and 0.7 s | None |
| An append of any size is one version, and appenders lose nothing | The log; one append of 65 GiB and 16,690 extents among 831 short ones; reading the API | 1, and the limit |
| A reopen sees the last save; `sync FILE` saves; a rename advances ctime; `rmdir` is exact after a rename | 60 scripted rounds on three mounts, under load | None |
| No wrong bytes, from replicas or from the peers of a hot block | Contents; 19,851 flipped bits on two nodes at a time | None |
| The upgrade from 0.1.0 fails no call, and 0.1.0 clients keep working | Load through the upgrade, then with clients of both releases | None |

Not repeated: quotas, `ENOSPC`, history, clones, drains, `fcntl` locks, the shell habits and the commands' exit codes. The
election timeouts and the paced search for a leader were checked only through the calls' results.

### Violations

| | What a client saw | Cause | Fix and test |
| --- | --- | --- | --- |
| 1 | `CopyRange` into a Go API file opened with `O_APPEND` erased a line that another appender had saved. Found by reading the code | The copy made the next save a replacement | It gives `EINVAL`, like `WriteAt`. `TestF4AppenderRefusesCopyRange` |
| 2 | With one metadata node paused for 2 s of every 7 s, six renames and `chmod`s of shared directories failed after 60 s. File renames on such a mount waited as long | The node got its leadership back after 2 s, and every new leader restarts the 8 s wait for shared leases | A leader keeps its role for 12 s before it yields. `TestRepeatedlyPausedLeaderLeavesLongTerms` |

The random faults never showed violation 2 as a failure, only as calls of 25 to 30 s. After the fix, the slowest call under the
same pauses took 12.6, 11.6 and 2.9 s in three runs. Logging each withdrawn key's remaining lease time would also cover leaders that
fail one after another, but changes the log's format. It was not built, and `docs/user/guarantees.md` states the assumption.

The limit: `pwritev2` with `RWF_APPEND` on an open without `O_APPEND` undid another mount's append in 60 of 60 tries. The mount
gets an ordinary write. `docs/user/posix.md` now says so.

Within the promises, but slow ([shared-leases.md](shared-leases.md#successive-leaders) and [control-plane.md](control-plane.md#starved-timers) have the later changes):

- Under successive faults, a change of a shared directory still took up to 29 s. The mount's other renames between directories wait for it.
- Every new control leader restarts the expiry timers. In one run a killed mount's session lasted 200 s, and GC deleted nothing meanwhile.

### What the audit got wrong or cannot see

- It passed the stale answers of [early reads](early-reads.md), which a [review](library-review.md) found by reading the code.
- It accepts `EEXIST` from `RENAME_NOREPLACE` whenever the destination exists, even if the source is absent by then.
- The first checker reported a search that timed out as a violation, for 8 groups of names on separate machines. A search that places
  reads early found a linearization of each, in the same history, and still finds the planted faults.
- Neither kind of power loss drops a direct write that was not synced, or tears a 4 KiB block.
- In two upgrades after a crash, 22 renames were in flight each time. Whether they had logged intents was not inspected.

### Runs

One overloaded machine: 3 metadata nodes, 6 storage nodes, 3 mounts and 2 Go API recorders. Separate machines: 3 metadata, 5 storage
and 3 client machines with 336 sessions. *Tolerated* faults hit up to two storage nodes and a metadata minority: kill, pause, partitions,
power loss, and empty and old disks. *Severe* ones hit clients, a majority or all servers, and allow failed calls.

| Code | Machines | Faults | Operations | Result |
| --- | --- | --- | --: | --- |
| 0a9cda8 to 24d6277 | One | 20 runs, of the kinds below; also no leases, `kernel_permissions`, and 16 shards with `spread` | 9,418,600 | Pass |
| 8e15f68 | One | One node paused repeatedly | 390,466 | Violation 2 |
| e9c3422 | Separate | Tolerated; severe | 1,022,136; 1,124,488 | Pass |
| 19482d1 | One | 18 tolerated | 658,167 | Pass, no failed call |
| 19482d1 | One | 19, mostly severe; 2 s client timeout | 498,570 | Pass, 9,083 failed calls |
| 19482d1 | One | 14, tolerated and a minority; 5 metadata nodes | 422,736 | Pass, no failed call |
| 19482d1 | One | One node paused repeatedly | 297,258 | Pass, no failed call |
| 19482d1 | One | Upgrade of 2d02784 after SIGTERM; SIGKILL; power loss. Then 5 to 8 faults | 548,029; 349,640; 500,288 | Pass, no failed call |
| 19482d1 | One | Without the 280 sessions: scripted rounds with `entry_cache`; bit flips and backups; the long append | 278,328; 236,793; 294,298 | Pass, no failed call |
| 19482d1 | Separate | Tolerated, and delay with loss; then power loss on all machines | 937,834 | Pass, no failed call before that, slowest save 1.4 s |
| 19482d1 | Separate | Severe, with slow links and disks; then power loss on all machines; 2 s client timeout | 1,204,646 | Pass, 5,531 failed calls |

`vulcan-faulttest` at 19482d1, on the one machine:

| Scenario | Result |
| --- | --- |
| `random`, 5 minutes | 528,262 answered operations, no violation |
| `minority` | Pass |
| `wave-healthy`, `wave-slow`, `wave-repair` | No failed job; longest calls 171, 215 and 350 ms |
| `wave-kill`, `wave-pause`, `wave-partition` | No failed job; longest calls 1.2, 1.1 and 1.4 s |

## Release 0.1.0

A model that wrote none of the system listed its promises, wrote a new recorder and checker without reading the fault
harness's, and checked one against the other. It found nine bugs in the promises, all fixed, and seven places where the
docs promised more than the system does. The same model wrote the fixes, and nobody else has reviewed them.

### Method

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

### Promises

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

### Violations

| | What a client saw | Cause | Test |
| --- | --- | --- | --- |
| 1 | With no fault, 242 reads in 25 s resolved a directory's old name after its rename on another mount had returned | For a subdirectory on another shard, the lease on its mode passed for a lease on its entry, and the kernel cached the entry | `RenameOfBusyDirectoryOnAnotherShard` |
| 2 | One `rename` of a busy directory gave `ESTALE` under tolerated faults | The mount uses `ESTALE` to make the kernel retry. A delayed retry can meet a new grant and get it again. This cause comes from reading the code | `TestRepeatedRenameIsNotRefusedAgain` |
| 3 | An `O_SYNC` write returned unsaved. The Go API ignored the flag, and now refuses it | The kernel sends no FSYNC after direct I/O | `SynchronousWriteSaves` |
| 4 | A counter in a shared mapping lost updates under `flock` | An unlock did not write back dirty pages | `UnlockSavesMappedWrites` |
| 5 | The next holder of an `fcntl` lock read old bytes | The lock ended through another descriptor, and only that one was saved | `UnlockThroughAnotherDescriptorSaves` |
| 6 | An `O_APPEND` and `O_TRUNC` open erased other appenders' lines, in the Go API too | The unsaved truncation made its first save a replacement | `AppendsAfterTruncatingOpensLoseNothing` |
| 7 | After an outage, every `flock` of a file blocked permanently | By the code, a waiter's timed-out call can take the lock unrecorded, so `close` does not release it | `TestCloseEndsLockOfWaitThatTimedOut` |
| 8 | The same after a `close` during an outage | Nothing repeated a timed-out unlock, and an outage expires no session | `LockThatIsClosedDuringAnOutageEnds` |
| 9 | With 5 metadata nodes, a shard was lost permanently when two disks were emptied while `status` was healthy | A restarted, intact replica was unresponsive for over 5 s, which the code allows only during its replay. It deleted itself at the leader's invitation, and had reported itself settled | `TestN6IntactReplicaOutlastsASlowReplay` |

Minor: `bench --mounts` created a mistyped path and measured the local disk; an administrator could revoke its own
certificate; a missing flag of `quota set` gave exit code 1. Left as they are: the quota of a removed directory stays in
`quota list`, and a failed `restore` can leave an empty directory.

Violation 1 needs a directory that is busy, on another shard than its parent, and renamed. The existing tests never had all
three. Violation 9 appeared in the only run with 5 metadata nodes, on an overloaded machine, but does not depend on the count.

### Limits that the docs now state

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

### Runs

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
their strict expectation. `docs/user/posix.md` states each, except that `chmod` of a removed and collected directory gives `ESTALE`.

On separate machines, at ed58fc9 and so before the fix of violation 9: 3 metadata, 6 storage and 3 client machines with 6
mounts, GC every second, 40 s of load. One metadata node's clock was 1 h ahead and one client's 2 h behind. The faults were
two one-way partitions of 8 s, one destroyed storage machine, and then power loss on all machines. The system's author ran
this, not the auditor.

| Recorder | Operations | Result |
| --- | --- | --- |
| The audit's | 55,672, with 23,330 reads ordered after another machine's operation | Pass, slowest save 2.29 s |
| `vulcan-faulttest`, at the same time | 72,231 | No violation, longest call 2.28 s, clock uncertainty 12 ms |

`fsck` was clean after repair.
