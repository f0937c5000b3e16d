# Cluster tests that failed without enough CPU time

- **Found by** the developers. CI's host can withhold 60% of its CPU time, so they ran the cluster tests 13 to 22 at a time on six cores,
  with `GOMAXPROCS=32`. Most tests then took 3 to 15 times as long. One failure was a wrong answer of the product (below).

| Test | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `TestRoundTrips` | 7 of 8 runs counted too many reads, as in "66 is not less than 65" | Two cases left 20 files open. Without leases a mount polls each file with a reader or an appender, first after 250 ms, which a fast machine never reached | They close each file. The bounds are the same, and 12 of 12 runs passed |
| `TestStatusNamesEachFault` | `hung-disk` timed out once, although status named both storage nodes and their disks | The pattern matched only "impaired", which lasts until the harness's out timeout of 3 s | It also matches the reason, which status keeps giving |
| `TestN5Shared*` | 3 of 3 runs could not open their sessions in 60 s | The 300 clients share one process, and their concurrent handshakes all passed the timeout of 10 s | They connect 16 at a time. `TestControlPlaneAtScale` still opens all its sessions at once |
| `TestLockedWritesToOnePageDoNotDeadlock`, `TestUnlockKeepsTheRangeOfAnotherThread` | Each reported a hang once | The whole workload, of about 10 s, had a timeout of 60 s. Timed rounds showed steady progress | The timeout applies to each 2,000 writes, or each increment. Each passed 10 of 10 runs, which took up to 162 s |
| About 20 that pause a node | None: 100 rounds of the likeliest case passed. Found by reading | `SIGSTOP` is asynchronous, and only some tests waited for it | `testcluster.Cluster.SignalNode` waits |
| Tests of reloads | None. Found by reading | Their cleanup sent `SIGINT` to the pid of a process that had exited, which another test could have got | It uses a pidfd |

- **Wrong guess.** That the expected failures would be the first to fail. Those that need a race or a time bound passed in every run.
- **Remaining limits.** `TestN5SharedLeasesAreNeverStale` failed once more beside 19 other tests on six cores, when its 300 clients could not renew their
  sessions. With one core for the test and its cluster, both lease tests passed twice. The longest call of `wave-meta-bandwidth` was 5.7 to 7.7 s under this load,
  against its promise of 10 s. `TestACLs` takes 2 minutes on a quiet machine, and here took 11 once and over 20 once. Its timeout is 30.
- **Method.** With `kernel.sched_autogroup_enabled`, each node gets a share of the CPUs of its own, but all test processes of one session share one.
  Start each with `setsid`, or a compiler or an MPI job in a test starves far more than its cluster.

## A change through `..` after a failed dentry move

- **Symptom.** In `TestDirectoryMovedByAnotherMount/ChangeThroughTheParentOfAMovedWorkingDirectory`, `mkdir ../output` or `link result ../output` succeeded in the
  former parent: in 3 of 41 runs with 13 to 15 tests on six cores, and 1 of 69 with 5 to 7. Each time the mount had logged "cannot give a renamed directory its new path".
- **Probable cause**, from reading. `lookUpForMove` records the new dentry key at its reply, but the kernel only tries the locks for the move, and the test's loop keeps taking
  the former parent's. If `moveDentry` gives up after `maxMoveAttempts` or `moveTimeout`, the recorded key stays, so `checkAncestry` finds nothing moved.
- **Fix.** After a reply, `moveDentry` keeps trying until `moveTimeout`. The unchanged test then passed 202 of 202 runs.
- **What remains.** A move that fails for all of those 5 s. Restoring the former key after a failure was not tried.
