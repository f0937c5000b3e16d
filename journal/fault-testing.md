# Fault testing on real processes

The harness (`internal/testing/faulttest`) was written from the required guarantees, independently of the product code and before the
cluster first ran. [docs/user/guarantees.md](../docs/user/guarantees.md) lists the promises and the commands. All runs here shared
a 32-core machine with other work, at load averages of 100 to 300, unless they say otherwise.

## Decisions

**Partitions.** A TCP proxy cannot tell which node a loopback connection comes from, and it acknowledges bytes that it
then drops. Each node has a network namespace instead, and `ip rule ... blackhole` in the router drops any direction of
any pair. The whole run is inside private network, mount and process namespaces, so a killed harness leaves nothing behind.
`netem` was the first choice for a slow node, but the test kernel lacks it; the node is paused for 100 ms of every 110 ms.

**Power loss.** SIGKILL keeps the page cache, so it cannot find a missing fsync. Each server gets an ext4 loop device,
and the shutdown ioctl without a log flush discards what is not on it.

**What is linearizable.** A system call with a path is several lookups and one mutation, on a local disk too, so a
model of whole paths would report false violations. The models use what is atomic: names in directories that never move,
and a tree in which each directory keeps a unique name, so that the last two components of a path identify one edge.
`link` is not in the namespace model, because the kernel resolves its source before it sends the request.

**Small objects.** Porcupine is exponential in concurrent and unfinished operations. Workers move to a new object every
2 s, chosen by the clock, so recorders on separate machines contend without talking to each other.

**The recorder is its own process.** A child forked by the fault injector would inherit the workload's descriptors,
send FLUSH at exec, and block on the mount that its parent had just paused.

## Violations found

| Finding | Cause | Fix |
| --- | --- | --- |
| `rename` and `RENAME_EXCHANGE` returned 0 and did nothing, once in the first 4,163 operations on file names, with no fault involved | The kernel looks up source and target separately. If another mount renames the source to the target in between, both give one node id, and `vfs_rename` reports success without asking the daemon | The mount gives the second lookup another node id |
| `ESTALE` reached applications in 83 of about 3,700 operations on directories that other mounts rename | One node id per directory made the kernel move its dentry, which only tries the rename lock | Directory node ids belong to a position |
| After a failover, every rename stalled for 2.1 to 2.6 s and other calls for 1 s; calls in the same directories queued behind the rename | A new leader waited for the expiry of its predecessor's directory leases for file renames too | Only changes to directories wait |
| `stat` of a directory's old path succeeded 10 to 30 ms after another mount's rename had returned, 3 to 5 times per 5-minute run, starting with the commit that let the kernel cache entries | For a subdirectory on another shard, a lease on its mode passed for a lease on its entry | The kernel caches an entry only under that entry's lease (f5c6795) |
| A save on a mount that was paused past its session failed with `ESTALE` twice, and otherwise with `EIO`. No data was lost | A reclaimed base version and a swept block had different errnos | Both give `EIO` (9820e9a) |

The design anticipated neither of the first two: both are in the kernel, between two requests that are each linearizable.
The stale path came from a speed change whose own tests passed, which is the case for keeping random faults running.

## Mistakes in the harness

- The first run on a local ext4 directory was "not linearizable". Linux ends `getdents` early when a signal is pending,
  and Go preempts with signals. The recorder now blocks them for that call.
- On separate machines, a flat 50 ms allowance for clock error left many searches undecided after 2 minutes, and an audit
  that started after a 2-hour clock step gave false violations. The checker now bounds each clock's offset by causality
  (15 ms remained, at a 2 ms round trip), tries narrower intervals first, and orders audits last. With 16 workers on one
  object, 6 objects of a run that predates the rename fix stayed undecided; `--objects` now divides the workers.
- Restarting every stopped node after a fault would have hidden a node that exits by itself. That is now an error.

## Planted bugs

Each was applied to a scratch copy, and each check passes without it.

| Bug | Caught by | Evidence |
| --- | --- | --- |
| No fsync before a put's acknowledgement | `random --faults power-loss`, 8 s | 191 of 527 files unreadable in the audit |
| Two copies instead of three | `random --faults empty-disk` | 8 failed reads, and `fsck` never succeeded. **Missed** by `--faults kill` in 10 s: repair adds the third copy within a GC cycle |
| A read without ReadIndex | `minority` | A listing succeeded on the cut-off side. **Missed** by `random --faults depose` in 30 s, probably because the old leader steps down before clients find the new one |
| No GC fence | `random --faults pause-mount --classes saved`, 60 s | 2 of 7,012 files unreadable in the audit |
| A dedup put that does not raise the stamp | `random --faults pause --classes saved`, 60 s | 4 of 7,827 files unreadable in the audit |
| A rename in two steps (link, then unlink) | `random --classes files`, 5 s | One inode seen under both names |
| A client that skips verification | `corruption` | Wrong bytes in the first round |

The two GC bugs lose about one file per 15 to 30 s of a run aimed at them, so the short run in CI is unlikely to catch
them. Their scripted tests do that.

## Results

Random faults after the last fix above, 5 minutes per run, 4 mounts, pinned to 8 shared cores, each on the newest commit:

| Commit | Faults | Answered operations | Violations |
| --- | --- | --: | --: |
| 1e76084 | All, with power loss | 289,085 | 0 |
| 242e594 | All, with power loss | 320,063 | 0 |
| ed58fc9 | Tolerated: no call failed, and the longest took 2.4 s | 391,448 | 0 |
| bba08da | All, with power loss | 397,952 | 0 |
| bba08da | All, with power loss | 367,252 | 0 |
| ccf29ef | Tolerated: no call failed, and the longest took 2.9 s | 425,994 | 0 |

- **Stalls.** No job failed in any wave with two storage nodes and a metadata node down. The longest call was 1.0, 1.2 and
  2.7 s for a kill (96231db, idle machine), and 2.3 and 2.4 s for a pause and a partition (13ac76e, scale 0.4). A directory
  rename still waits for an election and then a lease, so the margin to 3 s is small. Before file renames stopped waiting,
  random tolerated faults reached 3.1 to 3.6 s; with 2 contended cores, a killed wave reached 3.7 s.
- **20,002 uploads in flight** (4540a02, `churn --scale 101.02 --duration 60s --mounts 8`, 8 shared cores). No file lacked a
  block, and disk use ended at 1.03 times three copies of the live bytes. Four saves failed with `EIO`, all on the mount
  that was paused past its session. It was badly overloaded: 665 saves/s, a p99 of 59 s, and one unlink of 74 s. The cause
  was not profiled.
- **Not run here:** the harness's mounts as a user other than root, because `/dev/fuse` had mode 0600.

## A late acknowledgement from a former owner

`TestB3PutWithAStaleMapIsRepeatedOnTheNewCandidates` failed once in a full test run and in none of 150 repeats. It was a real race. A put
discarded the acknowledgements of nodes that a newer map no longer listed, but only those that had arrived before the refresh. One that
arrived later still counted, so a save could return with its third copy on a node that was no longer a candidate. Late acknowledgements
now get the same check, and the test forces both orders. The fault runs above predate this fix.

## A test of the checker that depended on timing

`TestLocalDirectoryViolatesWholeVersions` failed once, on an overloaded machine: it ran a random load on a local directory for 2 s and
expected a violation, and there was none. It involves no Vulcan node. It now overwrites the file in the middle of a read and expects exactly
that violation. A second model, which had not written it, judged it at least as strict.
