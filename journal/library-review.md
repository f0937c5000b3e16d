# The code against its libraries

## Problem

A wrong assumption about a library passes every test until a rare crash or race exposes it. A model that wrote none of
the code read `multiraft`, `storage/blockstore`, `block`, `rpc`, `bufpool`, `blockcache`, `blockclient`, `filedata` and
the I/O path of `mount` against the contracts of etcd raft 3.7.0, Pebble 2.1.7, go-fuse 2.12.1 and blake3 1.5.2. It opened
their source for ReadIndex, Pebble's `Open`, go-fuse's request path and bao; the other rows below rest on the known
contracts. The review found no path that loses saved data or returns wrong bytes without a further bug.

## Faults

| Fault | Resolution | Test |
| --- | --- | --- |
| go-fuse recovers a handler's panic and answers `EIO`. The mount assumed that a panic ends the process: it would have continued with locks held, or saved a half-edited working copy | The panic ends the mount, which leaves the previous versions intact. No such panic has been seen | `TestPanicInAHandlerIsNotRecovered` |
| A client starved of CPU hedged every call, and the test that showed it had been weakened | Fixed, and the test restored: [hedging.md](hedging.md) | `TestCongestionDoesNotMultiplyTransfers` |
| A hung disk stalled calls for 4 s | Fixed: [hedging.md](hedging.md) | `TestCallsPassTwoHungDisksBeforeTheStallDelay` |
| An `O_APPEND` save of more than 16,383 extents takes several commits | Fixed after 0.1.0: [wrong-answers.md](wrong-answers.md) | `TestF4AppendOfSeveralCommitsIsOneVersion` |

## A wrong guess

Recovery treats the database that it finds as durable, but a process can be killed between the write and the sync of
Pebble's manifest. A test of that sequence passed without a change: the state is durable when `pebble.Open` returns.
Pebble does not document this for a database without a write-ahead log, so `TestOpenMakesTheRecoveredStateDurable` stays.

## Checked without a finding

| Contract | How the code meets it |
| --- | --- |
| Raft: responses follow durability | Raft is told at once that entries are stable, but votes, vote requests and append acknowledgements, also to itself, wait for every earlier record |
| Raft: ReadIndex | A single voter answers without an entry of its own term, so a leader serves only after it has applied one |
| Raft: one configuration change at a time | The next waits until the last is applied, and the commit index of a change is logged |
| Raft: snapshots | The rest of the `Ready` waits for the ingestion. Recovery discards a log that the database has passed |
| Pebble without a write-ahead log | Each batch carries its applied index or covered size. A segment is reused or removed only after a flush. Ingestion as a flushable is off |
| Pebble: iterators and values | Every scan checks the error of `Close`, so a failed mark is never taken for a complete one. Values are copied before their closer runs |
| A failed fsync | It stops the Raft host, or seals the block segment. A start rewrites the last Raft record, and replays blocks from the disk instead of the page cache |
| Directory syncs, `O_DIRECT` | A segment's directory entry is synced before its first record. Addresses, offsets and lengths are multiples of 4 KiB |
| bao | `VerifyChunk` trusts the length in the tree and assumes aligned ranges; `block.VerifyRange` checks both |
| go-fuse buffers | Names are copies. Written data and attribute values are not referenced after the handler returns. `Done` follows the vectored write, and is skipped only for an empty reply, which borrows nothing |
| `bufpool` | Decoding copies. A quorum call waits for its attempts, and a fragment is recycled at its last reference |

## Remaining risks

- An index rebuild accepts the first copy of a block unverified. Reads, stamps and repair's confirmations verify it, but
  until one of them or the scrubber does, a torn copy counts as present.

## Second review: the changes after 242e594

Another model that wrote none of the code read the changes up to 71c533c. It opened go-fuse's reader loop and the kernel's
`proc_pid_syscall`, `lock_trace`, `task_current_syscall` and `exec_mmap`. The rows on raft, Pebble, `crypto/tls` and the file
systems rest on the known contracts. It found no loss of saved data.

### Faults

Each test fails without its fix, except the one for old kernels, which checks only the version comparison.

| Fault | Resolution | Test |
| --- | --- | --- |
| **The mount deadlocked permanently.** go-fuse starts no other reader during a FORGET, and `Forget` took `inode.mu`. Its holder was invalidating a page whose READ no reader was left to take. One writer, one `stat` and two readers at the end of one file hung it within 6 s | `Forget` finishes in a goroutine if the lock is held. The same lock cycle exists in 0.1.0, which had up to 17 readers instead of 3 | `TestFollowingAGrowingFileDoesNotDeadlock`, `TestForgetDoesNotWaitForTheInodeLock` |
| An early read that a failed rename had not used answered the same call in another directory: a false `ENOENT`, of any age | A failed LOOKUP drops the reads, and the source is read only in a directory of its parent's name | `testFailedRenameLeavesNoEarlyRead` |
| A staged rename returns before its Decide entry records the replaced entry, so `history` and `restore` could miss that file | `ListDeleted` waits for the shard's own transactions | `TestDeletedEntriesIncludeTheTargetOfAStagedRename` |
| A mutation that waited for a channel could take that of a failed rename. Its sequence ended the Cancel with `Conflict` while the staged rename could still commit | The client checks for cancellations after it has the channel | `TestN1WaitingMutationDoesNotSupersedeACancel` |
| Before Linux 5.7, `/proc/TID/syscall` takes `cred_guard_mutex`, which `execve` holds during its LOOKUP. Running a program from the mount would hang. Found in the source; no such kernel was run | The call is unknown there | `TestReleasesBeforeTheExecUpdateLockAreNotInspected` |
| With the `/proc` of another PID namespace, the mount read the system call and the groups of an unrelated thread | Both are unknown then | `TestProcOfAnotherPIDNamespaceIsNotInspected` |

### Checked without a finding

| Contract | How the code meets it |
| --- | --- |
| `exec_update_lock`, `mmap_lock` | The mount holds no lock of its own while it inspects a caller, and `execve` ends the other threads before it takes the lock. Three processes, one of them 32-bit, each ran `execve` 150 times from the mount while their threads mapped, renamed and read files: 1,967 early reads, no hang or error |
| 32-bit callers, restarts after a signal | A wrong call number gives a wrong name, which only wastes a read. A restarted call is still the same call to its program |
| Reads on followers | A round counts voters whose terms are at most its own, and takes the commit index only from a serving leader of that term. A copied disk raises its term to its floor before it confirms |
| Election ticks | `MsgBeat` from a storage thread's id passes `RawNode.Step`. Skipping `Tick` delays only the quorum check and the end of a transfer, which is counted alike |
| Staged renames | An abort before the staging entry ends the generation, and one after it asks the participant's log. Only the first Decide has an effect. A name with an intent counts as an entry, so its directory is neither removed nor reclaimed. A backup that has one part aborts it, and one that has both commits |
| Log entries of 0.1.0 | They have no staging, mode or `touches_source`, and the moved entry count changes within one command |
| Pebble snapshots | A listing takes its snapshot under the lock of the staged entries, and confirms its term afterwards |
| Segment writes | Chunks start on a page and fit their buffer. `SYNC_FILE_RANGE_WRITE` does not consume a writeback error. A refused `O_DIRECT` falls back to cached writes. The package's tests pass on tmpfs. The Raft log's write path has not changed |
| `crypto/tls`, `writev` | One mutex covers each frame's writes. A partial or refused `writev` continues in `drain`. A cancel frame can pass its batched request, which then runs to its end |
| bao | Ranges of a hot block are cut from a whole block that was verified |

### Remaining risks

The first and the last were later reproduced and fixed: [kernel-races.md](kernel-races.md).

- `updateContent` still invalidates pages while it holds `inode.mu`. If RELEASE requests of that inode filled all 256 background
  slots while a READ waited for one, the mount would deadlock. Bursts of 1,000 and 2,500 closes did not produce that in six runs.
- The kernel gives a system call no identity beyond its registers. An unused early read can still answer a repetition with the
  same paths from another directory, if the first call ends without a failed LOOKUP and the second starts in a directory that
  the first reached. No test has produced that. Early reads were removed for this reason ([early-reads.md](early-reads.md)).
- The two names of a rename are read at different instants. If another thread renames the same source to the same destination
  between them, `RENAME_NOREPLACE` fails with `EEXIST` instead of `ENOENT`. Without early reads that needs two mounts.

## Third review: the changes after 987b4f2

A third model that wrote none of the code read the changes up to 15b07aa. It relied on the known contracts of the libraries and the
kernel, and opened none of their source. It found no loss of saved data. Each test fails without its fix.

### Faults

| Fault | Resolution | Test |
| --- | --- | --- |
| A late report of a rollback deleted a newer replica, and its group stayed down permanently after one more lost disk | Creation ids: [disk-loss.md](disk-loss.md) | `TestN6LateRollbackReportDeletesOnlyOlderReplicas` |
| A `RENAME_NOREPLACE` that was repeated after `EEXIST` gave a false `ENOENT` if the source's directory had the name of the mount point | Both parents must match their paths. A single name is completed from `/proc` | `RepeatedExclusiveRenameFindsItsSource` |
| Go's monitor thread starts worker threads, and they inherit its timer slack. In a wave, 1 to 6 per mount had 5 ms instead of 0.5 ms | The mount resets new threads within a second. The effect on latency was not measured | `TestThreadsThatTheMonitorStartsLoseItsTimerSlack` |

### Checked without a finding

| Subject | Why it holds |
| --- | --- |
| Staged unlink and rmdir | Applying their entries is unchanged since 0.2.0. A leader of 0.2.0 that recovers one omits the inode's state, which no caller of `Remove` needs. A lookup waits at the intent, so no lease is granted between the answer and the commit. Mixed releases were not run |
| One wait for shared leases | A key leaves the logged expiries before it is granted again. Expiries count from the apply, and only in the next term |
| Full owners (B3, B4) | A holder that is no candidate stays unclean, so older maps stay in use. A drop still needs three owners |
| Balanced weights | They enter the weight history that 0.2.0 already follows |
| Page invalidations | READ, WRITE and RELEASE take neither `contentMu` nor, blocking, `invalidationMu` |
| A path in a mapping of the mount | The mount holds no lock while it reads the path. 11,082 opens did not hang while one thread evicted that page and another unmapped dirty pages |

### Remaining risk

If such a page is evicted just before the mount reads it, the mount waits for a READ that it serves itself. Killed at that instant, it could
stay until its FUSE connection is aborted. That was not reproduced.

## Fourth review: the same changes against the sources

A fourth model that wrote none of the code opened the functions below in Linux 6.12.124, Go 1.26.8, go-fuse 2.12.1, Pebble 2.1.7 and
etcd raft 3.7.0. It also found two faults in the creation ids: [disk-loss.md](disk-loss.md).

One assumption was wrong: **`munmap` does not wait for its WRITE requests**, because `fuse_writepages_send` ends the writeback once the
pages are copied. Under QEMU with that kernel, 1 of 180 rounds of `OpenAfterUnmapSeesLargeWriteback` read the previous version. LOOKUP now
waits for running writebacks (`TestLookupWaitsForARunningWriteback`). Then 180 rounds passed, which is too few to confirm the fix. A WRITE
whose handler has not started by the end of the LOOKUP's round trip is still missed.

| Assumption | Opened | Result |
| --- | --- | --- |
| An open `/proc/TID/syscall` is current at offset 0, checks the permission, and ends with its thread | `seq_read_iter`, `proc_single_show`, `proc_pid_syscall`, `lock_trace` | Holds |
| Reading a path needs only the caller's exec and mmap locks | `mm_access`, `process_vm_rw_single_vec` | Holds for a resident page |
| A rename looks up its source first, and gives `EEXIST` by itself | `do_renameat2`, `lookup_dcache`, `fuse_dentry_revalidate` | Holds |
| The append flags are the sixth argument, and WRITE lacks them | `pwritev2`, `kiocb_set_rw_flags`, `fuse_write_flags` | Holds |
| A notification voids replies in flight, waits for pages and writes dirty ones | `fuse_reverse_inval_inode`, `fuse_change_attributes_i`, `invalidate_inode_pages2_range`, `fuse_launder_folio` | Holds |
| A cached write keeps its page locked | `fuse_fill_write_pages` | Only a partial page that is not up to date, so the mount is conservative |
| RELEASE is a background request that follows the writebacks | `fuse_file_put`, `fuse_writepage_free` | Holds |
| Threads are listed by age, the monitor is the second, and slack is inherited | `next_tid`, `kernel/fork.c`, `timerslack_ns_write`, `runtime.main` | Holds |
| `ThreadCreateProfile` changes with each new thread | `threadCreateProfileInternal` | It counts live threads. The mount ends none |
| Keepalive closes a dead idle connection, and a ping one with calls | `tcp_keepalive_timer`, `SetKeepAliveConfig`, `newTCPConn` | Holds. With `TCP_USER_TIMEOUT` one lost probe closes it, after 195 s, which costs a new handshake |
| A blocked handler other than FORGET leaves a reader | go-fuse's `readRequest`, `loop` | Holds |
| A snapshot has every visible batch | Pebble's `NewSnapshot` | Holds |
| A heartbeat's commit index is at most the acknowledged index | raft's `sendHeartbeat`, `commitTo` | Holds |

## Fifth review: the changes after 0.3.0

A model that wrote none of the code read the changes from 8b973be to faaf511 in `blockstore`, `diskset`, `multiraft`, both state
machines, history, and most of `openfile` and `fuse`. It did not read their lock, SQLite, export and mount point files, nor `repair`.
It opened the functions that are named below in Linux 6.1.197, Pebble 2.1.7, go-fuse 2.12.1 and etcd raft 3.7.0, and `fuse_notify_store`
and `fuse_dev_do_read` in older trees. It opened no 5.14 tree and ran no old kernel.

### Faults

| Fault | Resolution | Test |
| --- | --- | --- |
| **One `O_APPEND` write could contain another's bytes.** `fuse_direct_io` splits a call at `max_write` and at `max_pages`. The mount saved between the parts with `O_DSYNC`, or if the file had a reader. Three appenders of 2 MiB records mixed in the first record | For a large request the mount reads the length of the system call, and saves after its last part | `TestF4AppendOfSeveralRequestsStaysContiguous` |
| Old `fuse_notify_store` marks the last page up to date without zeroing its remainder. After a file grew to one byte past a page, a mapping would show uninitialized memory beyond the end. Found in the source | The mount invalidates that page. A fault between the two notifications can still see it | `TestFindPartlyStoredPage`, for the range only |
| The mount searched `PATH` for `test`. If that found a program on the mount itself, Go's `vfork` could deadlock with a garbage collection. Not reproduced | It runs `/bin/sh` | `TestAliasLookupIgnoresTheSearchPath` |
| `Marker.Move` panics after a failed directory sync, and a manifest rotation calls it in Pebble's goroutine. One disk ended a whole node | The index's file system reports a fatal error first, so only that disk is detached | `TestFailedMarkerSyncOfOpenIndexFailsOnlyItsStore` |
| `pebble.Open` calls `Fatalf` after a failed manifest sync. That blocked the data directory, even after a replacement of its disk, until a restart | The open returns the error | `TestOpenReturnsAfterAFatalErrorOfTheIndex` |
| Deleting freed no space on full metadata disks, because history was measured only in bytes of blocks | History also counts items, and loses a quarter of them per 30 s of fullness | `TestTrimByItemCountDiscardsHistoryWithoutBytes`, `TestPlanItemTrimDiscardsOncePerDelayWhileMetadataIsFull` |
| Calls between shards started at impaired nodes | Their router gets the map's impairments | Only the router's own tests |
| `join` accepted a newline in a failure domain, and a client named `admin` | Both are refused. Existing configurations still load | `TestJoinRefusesInvisibleCharactersInFailureDomain`, `TestJoinIsRefused` |

A shorter retention for full metadata disks would have been simpler, but one project could then erase the history of all. In one run,
three 600 MiB disks held 20,000 symbolic links of 4 KB and were filled. The links were then deleted. Available space stayed at 127 MiB
until the first trim, and was 209 MiB after the third. `mkdir` worked again after 96 s, with 23,125 of 40,000 items discarded.

### Checked without a finding

| Subject | Why it holds |
| --- | --- |
| Holes and crashes | A hole follows the checkpoint that released its record, and covers only whole pages of the body, never the page that a writer repeats. Removing a segment cancels its holes. A rebuild verifies a record that begins with zeros |
| Holes and reads | A read that races with a hole can return zeros, which the client's verification refuses. A copy is marked corrupt only at an unchanged location |
| Several disks | Deduplication verifies and stamps the retained copy while it excludes `Delete`. `NotFound` needs the answer of every attached disk |
| The Raft log's size field | It is written after the growth is durable, and a torn field counts as absent |
| Takeover and transfer | `campaignTransfer` bypasses the voters' lease check, on which no read depends. `MsgTransferLeader` waits for no write of the leader |
| Apply under format 1 | Each difference depends on the logged format, or on a field that only new programs set. No result depends on map order. The lock index and the quota cache are rebuilt by `Load` |
| History and collection | Only items below the fence enter a batch, so a trim cannot remove what an open handle needs. An inode waits for its versions and holds |
| Alert rules | promtool 2.42 accepts all 18. With synthetic series, none fires in a healthy cluster and all fire in a faulty one. `TestDashboardAndAlertsUseExportedMetrics` checks their metrics |

### Remaining risks

- A split append can still be interleaved if its call cannot be inspected, or if it is a `writev` of hundreds of small buffers.
- The mount predicts whether `EFAULT` or `RLIMIT_FSIZE` shortens a large `O_DSYNC` append. If another thread unmaps the buffer or
  raises the limit during the call, its bytes may be saved only by the next `fsync` or `close`.
- Below a memory limit of 512 MiB, requests have 32 KiB. `fuse_dev_do_read` then refuses a larger extended attribute with `E2BIG`.
