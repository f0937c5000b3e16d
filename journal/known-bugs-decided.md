# The known bugs of release 0.6.0, decided

An independent model listed 193 bugs, limits and flaky tests of release 0.6.0, as K1 to K193. The project's known issues omitted 125 of them.
Another model decided each for release 0.6.1, **by reading** the manual, this journal, the names of tests and a little code. It reran nothing.
Later fixes have updated their rows.

| Decision | Entries | Meaning |
| --- | --: | --- |
| Fixed | 27 | A test or a journal entry records the fix |
| Partly fixed | 20 | The remainder is in the [known issues](../README.md#known-issues) |
| Open | 83 | It breaks a promise, and no fix is on record. The known issues have it, and say if it lacks a test |
| No promise | 63 | It breaks no promise, for the given reason |

A caveat in the manual does not by itself close an entry: a wrong answer or a loss of confirmed data stays open.

| Id | Subject | Decision | Evidence or reason |
| --- | --- | --- | --- |
| K1 | MPI ranks overwrite an existing file, and only one mount's writes remain | Partly fixed | Disjoint updates merge. Ranks that truncate to 0 are rewriters, and merging them broke whole versions: [mpi-existing-file](bugs/mpi-existing-file.md) |
| K2 | A mapping that stores to every page undoes another write | Partly fixed | `StoreToEveryPageIsNoRewrite` on one mount. Open between machines: [mount-29](bugs/mount-29-page-undoes-disjoint-write.md) |
| K3 | K2 on one mount, for an open from before its directory became shared | Fixed | The same rule as K2, without a test of its own |
| K4 | A forked child's `close` saves no stores | Open | [leases-5](bugs/leases-5-child-close-saves-no-stores.md) |
| K5, K6 | An orphaned tool counts as another job if its fork was not recorded | Open | [realuse-5](bugs/realuse-5-background-descendant.md) |
| K7 | A metadata machine returns from an image | Partly fixed | New clients wait if GC has run since the image: [disks-3](bugs/disks-3-conflicting-commits.md) |
| K8, K9 | `syncfs`, or a shortened `O_DSYNC` append, saves nothing | Open | [documented-5](bugs/documented-5-syncfs.md), [shortened-synchronous-append](bugs/shortened-synchronous-append.md) |
| K10 to K12 | Uninspected appends are split or undo others | Open | [uninspected-appends](bugs/uninspected-appends.md) |
| K13 | Locks on directories and FIFOs are local | Open | [documented-3](bugs/documented-3-directory-lock.md) |
| K14 | A move onto itself through two mounts deletes the file | Open | [move-through-two-mounts](bugs/move-through-two-mounts.md) |
| K15 | A half-lost rename keeps both names | Open | [restarts-4](bugs/restarts-4-hard-links-after-declare-lost.md) |
| K16, K144 | `put -` saves partial input, or refuses complete input | Open | [put-of-a-stream](put-of-a-stream.md) |
| K17 | The fence of a lost lock misjudges orphans | Open | [lost-lock-orphans](bugs/lost-lock-orphans.md) |
| K18 | A dot-lock SQLite commit hides a failed save | Open | [exits-7](bugs/exits-7-dot-lock-commit-hides-failed-save.md) |
| K19 | An idle appender saves a truncation | Open | [appends-5](bugs/appends-5-idle-appender-saves-truncation.md) |
| K20 to K22, K90, K110, K146, K182 | Remote renames and denied lookups detach nested mounts, reveal a name, give odd errors or slow opens | Open | [dentry-retention](dentry-retention.md) |
| K23, K94, K95 | A mount on a file or in a sealed tree is detached, or denies service | Open | [realuse-4](bugs/realuse-4-mount-on-file.md), [sealed-trees](../docs/user/sealed-trees.md) |
| K24 | `command > file` saves an empty version first | No promise | The shell's `close` is a save, and a local disk is truncated too. History has the previous version |
| K25 | The last of two competing saves wins | No promise | That is the promise of whole versions |
| K26 | A `close` by an unrelated process saves nothing | No promise | A departure that the README states. The opener's `close` saves |
| K27, K151, K181 | A killed job's late writes go only into history, and processes that share them wait or fail | No promise | No call has confirmed them, and living processes get an error: [killed-jobs](killed-jobs.md) |
| K28 | A shard whose time lags accepts a killed job's commit after its exit | Open | [killed-jobs](killed-jobs.md) |
| K29, K31 | Stores without `msync` lose a conflict | No promise | No call has confirmed them, and history has them |
| K30 | A trailer overwrites a tool's output | Open | For writers that use the page cache: [workloads-3](bugs/workloads-3-trailer-discards-body.md) |
| K32 | An unlock saves only the locked file | No promise | Other files are visible from their `close` or `fsync` |
| K33, K61 | An open, or a lock's next holder, misses a mapping's late save | Open | [open-misses-slow-mapping-save](bugs/open-misses-slow-mapping-save.md), [locks-5](bugs/locks-5-lock-ends-before-save-in-successor.md) |
| K34 | Outdated metadata nodes, or a restore drill, take clients | Open | [storage-nodes-as-witnesses](storage-nodes-as-witnesses.md), [restore-drill-takes-storage-node](bugs/restore-drill-takes-storage-node.md) |
| K35, K126 | `declare-lost` loses versions or quotas, or needs new data directories | No promise | A majority of disks is lost, and `fsck` names the files |
| K36 | A torn copy counts as present after an index rebuild | Fixed | [journal-6](bugs/journal-6-rebuild-counts-torn-copy.md), confirmed on a cluster |
| K37 | A storage node fails in a save's last second | No promise | It is one of the two tolerated losses |
| K38 | GC collects an open version outside its client's scope | Open | [open-file-outside-scope](bugs/open-file-outside-scope.md) |
| K39 | A mirror loses a snapshot's record and its confirmation | Open | [missing-mirror-record](bugs/missing-mirror-record.md) |
| K40 | Snapshots and copies separate hard links | No promise | Their documented contents |
| K41 | `atime` lags, or is lost with a killed mount | Open | [access-times](access-times.md) |
| K42, K43 | Mounts of 0.5.0 discard saves, and systemd kills them at a restart | Fixed | They are refused: [old-processes](bugs/old-processes.md) |
| K44 | Root's jobs save to the local disk after an unmount | Open | Only without `--immutable-mount-point`: [mounts](../docs/administrator/mounts.md) |
| K45 | Share modes do not hold between two SMB gateways | No promise | Promised only in a shared directory, and without oplocks |
| K46 | Removals in flight follow a moved directory | No promise | As on a local disk |
| K47, K48, K166, K167 | Sibling opens miss a change or read zeros; two flaky tests | Fixed | `TestSiblingsDuringACommit`, `TestRepliesDuringAnExtensionZeroNoBytes`. The cause of K48 and K167 is inferred: [rare-sibling-reads](bugs/rare-sibling-reads.md) |
| K49, K50, K52, K60 | A first or concurrent page access misses changes or reads zeros | Open | [mapping-after-read](bugs/mapping-after-read.md), [preempted-reader-copies-padding](bugs/preempted-reader-copies-padding.md), [first-page-read-misses-save](bugs/first-page-read-misses-save.md), [unobserved-mapping](bugs/unobserved-mapping.md) |
| K51 | An appender's `ftell` is wrong | Open | [append-offset-after-resize](bugs/append-offset-after-resize.md) |
| K53 | Read-only LMDB sees no later commit | Open | [read-only-lmdb](bugs/read-only-lmdb.md) |
| K54 | `cp` of a live LMDB file mixes commits | No promise | A database is one writer's working copy, as in a shared directory or on a local disk |
| K55, K56, K77 | A bind-mounted file shows unsaved bytes, zeros or old attributes | Open | [shared-kernel-inode](bugs/shared-kernel-inode.md), [mount-5](bugs/mount-5-growing-file-reads-zeros.md), [attribute-lag-of-open-files](bugs/attribute-lag-of-open-files.md) |
| K57 to K59 | `sendfile`, `SEEK_END` or `read` misses an append | Open | [copy-without-lease](bugs/copy-without-lease.md), [reads-3](bugs/reads-3-seek-end-with-mapped-page.md), [reads-5](bugs/reads-5-spliced-page-on-read-only-mount.md) |
| K62, K141 | `stat` of the mount point is stale in an outage, and other `df` calls wait | Open | [df-in-outages](df-in-outages.md) |
| K63, K64 | Leases are stale if clocks stop or drift | Open | [d2](bugs/d2-leases-with-a-stopped-clock.md) |
| K65 | `getcwd` and `..` lag behind a move | Open | [documented-4](bugs/documented-4-parent-after-move.md) |
| K66 | An output is newer than its rewritten input | Open | [prompt-save-mtime](bugs/prompt-save-mtime.md) |
| K67 to K69 | Late or false inotify events; a false "(deleted)" | Open | [realuse-8](bugs/realuse-8-inotify-file-watch.md), [reads-9](bugs/reads-9-false-close-write-event.md), [realuse-6](bugs/realuse-6-deleted-suffix.md) |
| K70, K89, K122 | No remote inotify events, `EDEADLK`, `F_SETLEASE` or `chattr` | No promise | Unsupported features: [posix](../docs/user/posix.md), [outside-suites](outside-suites.md) |
| K71, K190 | Other opens do not see unsaved overwrites | No promise | That is the promise of whole versions |
| K72 | A process inside an unsealed tree keeps old answers | Partly fixed | Opens and changes give `ESTALE`, but `stat` stays stale: [tenants-5](bugs/tenants-5-chmod-after-unseal.md) |
| K73 | A call that gave `EIO` takes effect later | No promise | The guarantees leave a failed call's outcome open |
| K74 | `RENAME_NOREPLACE` gives `EEXIST` for `ENOENT` | Open | [posix](../docs/user/posix.md) |
| K75 | A large listing is not of one instant | No promise | POSIX allows that, and each name is linearizable |
| K76 | Times lag or lead around a rename across shards | Open | [posix](../docs/user/posix.md) |
| K78 | A lock that has ended still conflicts | Open | [posix](../docs/user/posix.md) |
| K79 | `restore` infers the wrong instant | No promise | It prints the instant, and lists other deletions with exit code 3 |
| K80 | Two `quota set` commands on one directory run at once | Fixed | [repair-1](bugs/repair-1.md) |
| K81 | Quotas overshoot | No promise | Within the bounds in [space](../docs/user/space.md) |
| K82 | `fsck` and `usage scan` misreport a changing tree | Open | [garbage-collection](garbage-collection.md) |
| K83 | `status` counts drained nodes as erased | Fixed | [quorum-2](bugs/quorum-2-drained-peers-count-as-erased.md) |
| K84 | S3 listings omit keys | Fixed | [s3-listings-omit-files](bugs/s3-listings-omit-files.md) |
| K85 | `x-amz-acl: private` has no effect | Open | [s3-private-acl](bugs/s3-private-acl.md) |
| K86 | The Go API resolves no mount's absolute links; JSON replaces invalid UTF-8 | No promise | The API has no mount point, and `path_base64` has the exact bytes |
| K87 | An `int $0x80` call is decoded as a 64-bit one | Open | [appends](appends.md) |
| K88 | A stale `stat` and a stale open, each seen once | Partly fixed | `TestReplyAfterAnotherThreadsNewCtimeNeedsAnInvalidation` has the inferred cause of the first. That of the second is unknown: [stale-reads-not-reproduced](bugs/stale-reads-not-reproduced.md) |
| K173 | Four flaky tests | Fixed | [stale-stat-after-pause-not-reproduced](bugs/stale-stat-after-pause-not-reproduced.md), [transfer-6](bugs/transfer-6-link-beside-unlink.md), [flaky-hung-disks-under-cpu-starvation](bugs/flaky-hung-disks-under-cpu-starvation.md). The timed tests of `blockclient` keep their limits, and run alone |
| K91 to K93 | FIFOs, devices, `.` and `..` escape permission checks | Open | [journal-40](bugs/journal-40-special-files-and-groups.md), [realuse-9](bugs/realuse-9-dot-components.md) |
| K96 | Any client key deletes any snapshot | Fixed | For scheduled ones: `TestClientCredentialsCannotRemoveScheduledSnapshot`. Client machines are trusted with the rest |
| K97, K99, K104 | Limits of scopes, certificates and caps | No promise | The trust model in [security](../docs/administrator/security.md) and [limits](../docs/administrator/limits.md) |
| K98 | A scoped call is checked against the previous project | Open | [security](../docs/administrator/security.md) |
| K100 | A restore undoes the last revocation | Fixed | Two servers store it before the reply: [upgrades-3](bugs/upgrades-3-restore-undoes-last-revocation.md) |
| K101 to K103 | Limits of the audit log, `erase` and access to old versions | No promise | Outside what [audit](../docs/administrator/audit.md), [erasure](../docs/administrator/erasure.md) and [history](../docs/user/history.md) promise |
| K105 | `test -w` succeeds on a read-only mount | Open | [access-through-writable-bind](bugs/access-through-writable-bind.md) |
| K106 | A truncation blocks beside a killed mapper | Partly fixed | It now ends with `EIO`: [truncation-beside-killed-mapper](bugs/truncation-beside-killed-mapper.md) |
| K107 | A mount is killed with its watchdog | Open | [disks-8](bugs/disks-8-killed-with-watchdog.md) |
| K108, K109 | Sibling opens stall each other | Partly fixed | [sibling-write-delay](bugs/sibling-write-delay.md), [one-inode-one-byte-sequence](one-inode-one-byte-sequence.md) |
| K111 | A mount exceeds its memory limit | Open | [late-memory-limit](bugs/late-memory-limit.md) |
| K112, K113 | A storage node does not start on a full disk | Partly fixed | Open: [full-disk-upgrade](bugs/full-disk-upgrade.md). Fixed: [probes-5](bugs/probes-5-interrupted-start-on-full-disk.md) |
| K114, K115 | `declare-lost` fails after a split or a change of addresses | Partly fixed | [lost-splits](bugs/lost-splits.md), [commands-3](bugs/commands-3-misleading-declarations.md) |
| K116, K117 | A kill or panic of a mount process loses unsaved writes | No promise | Only saved writes are durable |
| K118 | A killed mount might not exit | No promise | Not reproduced, and the watchdog ends that wait: [path-in-evicted-mapping](bugs/path-in-evicted-mapping.md) |
| K119, K120 | A lookup, truncation or exit waits out an outage | Open | By reading: [appends-7](bugs/appends-7-reader-open-in-outage.md), [traces-2](bugs/traces-2-hold-under-file-mutex.md) |
| K121 | A long storage outage expires a session | Fixed | `TestStampsAfterAFencedCommitDoNotStopTheHorizon` |
| K123 | Two rolled-back nodes refuse each other | Fixed | [disk-loss](disk-loss.md) |
| K124, K125 | After a torn log or a full stop, the cluster waits for a witness | No promise | Deliberate waits beyond the tolerated faults, which `status` or the error names |
| K127 | `backup create` fails if a node stops | Fixed | `TestBackupSurvivesANodeThatStopsDuringTheRead`. `snapshot create` starts again and succeeds |
| K128 | `mirror restore` and `fsck` need memory in proportion to the tree | Open | Never measured at the planned size: [mirrors](mirrors.md) |
| K129, K153, K154 | A killed mirror, quota or seal command must be repeated or unlocked | No promise | Nothing is lost, and the manual has each step |
| K130 | Killed mounts leave empty files in `/dev/shm` | No promise | They are the records of fences, which the next mount at that path removes |
| K131, K134 | 10,000 cold clients, or waves on a shared machine, time out | No promise | Beyond the planned 2,540 clients; no cause in Vulcan is known for the waves |
| K132 | Overload lowers the throughput | Open | [overload](overload.md) |
| K133 | An uninspected `tail -f` stalls | Fixed | `FollowerSeesFirstRemoteAppend`, whose fix needs no inspection: [recovery-2](bugs/recovery-2-follower-gets-estale.md) |
| K135 to K137, K188 | At full size saves are slow, and the planned rates are not shown | Partly fixed: saves no longer wait repeatedly for a slow node | [wave-at-full-size](wave-at-full-size.md), [capacity](capacity.md) |
| K138, K139 | Reads are slow in a storage outage | K138 is fixed except for its first 3 s. K139 is open | [coded reads](bugs/coded-reads-beside-paused-nodes.md), [stress-9](bugs/stress-9-waiting-reads-block-other-files.md) |
| K140 | All writes of a mount wait once its buffer is full in an outage | No promise | Outages cost time: [space](../docs/user/space.md) |
| K142 | Killed clients delay `seal` | Open | [release-check-0.6.0](release-check-0.6.0.md) |
| K143 | A very large directory never splits | Open | [item-46](bugs/item-46-large-directory-never-splits.md) |
| K145 | A false `EBUSY` with several mounts | Open | [posix](../docs/user/posix.md) |
| K147, K148 | Changes wait for leases after a failure | No promise | No call fails, and the README states the wait |
| K149, K150 | Fair sharing is uneven, and a capped user delays others | Open | [fair-sharing](fair-sharing.md), [limits](../docs/administrator/limits.md) |
| K152 | Elections prolong a dead mount's locks | Fixed | [session timers](bugs/elections-restart-session-timers.md) |
| K155, K156, K158, K177, K192 | Slow snapshots, S3 listings, removals, sibling opens and SMB writes | No promise | No rate is promised for them |
| K157, K168 | Large reads defeat the detection of scans; a flaky test | Fixed | `TestSwappedLargeRequestsContinueAScan`. The effect of a memory limit is in [mounts](../docs/administrator/mounts.md) |
| K159, K183 | A reload keeps the old process; a restart gives a writer `ESTALE` | No promise | Documented in [mounts](../docs/administrator/mounts.md), and nothing is lost |
| K160 | A lock or reopen gives `ESTALE` | Open | [posix](../docs/user/posix.md), [databases](../docs/user/databases.md) |
| K161 | `restore` refuses another user's distant hard link | Open | [files-11](bugs/files-11-restore-refuses-public-hard-link.md) |
| K162 | A fence or failed lock lasts too long; a log fails after an expiry | Open | [lost-lock-other-descriptor](bugs/lost-lock-other-descriptor.md), [undone-sibling-lock](bugs/undone-sibling-lock.md), [record-10](bugs/record-10-log-save-across-expiry.md) |
| K163 | A cut-off mount answers from leases; low space trims history | No promise | Departures that the README states. The answers are not stale |
| K164, K174 | Configurations and faults without a test | No promise | Gaps of the tests, with no known failure of a promise |
| K165 | The installed README has dead links to the journal | Fixed | [K165](bugs/K165-packaged-readme-has-dead-links.md) |
| K169 | `mpirun` hangs in a test | Fixed | [K169](bugs/K169-mpirun-hangs-after-abort.md) |
| K170 | A test of delayed stores times out | Fixed | By reading, without a deterministic test: [truncation-beside-killed-mapper](bugs/truncation-beside-killed-mapper.md) |
| K171 | A test of LMDB locks failed once | Fixed | [unlock-misses-queued-writeback](bugs/unlock-misses-queued-writeback.md). The cause is inferred |
| K172 | Two tests expected old columns of `quota list` | Fixed | Commits 64096445 and a924d455 |
| K175, K176 | Workers that open a file before they map it get `ENODEV` or `SIGBUS` | Open | [one-inode-one-byte-sequence](one-inode-one-byte-sequence.md) |
| K178, K179, K184, K185 | A conflicting save, `sync` or LMDB writer gets an error | No promise | The error prevents a mix or a loss, and history has a failed save's bytes |
| K180 | A partial update, or a log that another mount truncates, gives `EIO` | Partly fixed | Disjoint updates merge ([disjoint-updates](disjoint-updates.md)). The log still fails: [shortened-log](bugs/shortened-log.md) |
| K186, K187 | Changed options, output and limits in 0.6.0 | No promise | Announced in the changelog |
| K189 | A job ignores a failed `close`, and its bytes are in no revision | Partly fixed | `FailedSaveIsInHistory`. Open if the upload has failed: [failed-save-is-in-no-revision](bugs/failed-save-is-in-no-revision.md) |
| K191 | Most time servers are wrong | No promise | The manual ([clocks](../docs/administrator/clocks.md)) assumes a correct majority |
| K193 | 8,000 idle clients caused endless elections | Fixed | [control-plane](control-plane.md), in one run per size |
