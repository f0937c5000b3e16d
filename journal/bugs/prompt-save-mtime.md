# A save within 5 s could keep an `mtime` that hides it from `make`

- **Found by** a model that tested the caveats of the manual.
- **Symptom:** a save kept the time of its last write, although a read-write descriptor or a Go client had read the previous version after that write.
- **Cause:** only the read-only opens of mounts counted as readers.
- **Fix:** every `read` counts, and Go clients answer the shard's query. A client that has ended its leases since the write counts as a reader of each file that it had leased.
- **Second fix:** a client without a lease on the file reports its read in the background: a Go client at most once per 100 ms and open file, and a mount at its open and close if leases are off. The leader keeps that time for 10 s. A model that tested this found that `CopyRange`, and so `clone`, sent no report (leases-8); it does now.
- **Cost:** those calls, for which only the close of a client waits.
- **Third fix:** over a nonempty version, the leader keeps the time of the write only if it can know the readers. It cannot if leases are off, or for 6 s after it told a client that it is busy. A client that got the file without any lease counts as a reader, and a Go client's reads extend its lease.
- **A failed attempt** applied that to new files too. A model that tested it found indexes older than their data files again, and a `ctime` that changed at `close`.
- **Remained:** a client without a lease whose report was lost or arrived after the commit, or that omitted it: because its own calls took 200 ms, or because the shard was busy and the file empty.
- **Final fix:** the request by which an open gets its version is the report, so none can be lost, late or omitted. Every open is linearizable (N2), which leaves three sources:

  | Source of the version | What the leader does |
  | --- | --- |
  | A lease | It queries the holder, and drops the time without an answer |
  | The leader's reply to a lookup, `GetInode` or create, with no lease on the file | It records a read before it replies. It used to do so only if it refused the whole lease request |
  | A follower | The follower first asks the leader for its commit index, which makes the leader drop the time for nonempty files during 6 s. It forwards the reads of empty files |

  A new leader drops the time of every write from before its term. The rule is entirely on the servers, so it covers old clients. The reports that a mount sent at open and close without leases are deleted.
- **Rejected:** a synchronous report at each open without a lease. It doubles the reads of a busy shard, and its failure would have to fail the open.
- **Cost:** a `stat` that gets no lease counts as a read. On a busy shard, reads of empty files take one more hop.
- **Tests:** `TestReadThroughAFollowerDropsTentativeMtime`, `TestOpenWithoutALeaseCountsAsARead`, `TestOpenWhoseLeaseIsRefusedCountsAsARead`, `TestEveryReaderOfThePreviousVersionAdvancesTheMtime`, `TestReaderWithoutALeaseAdvancesTheMtime`, `TestIndexIsNewerThanItsDataFileWithoutLeases`, `TestTentativeMtimeIsDroppedAfterABusyHint`, `TestRemovedHolderCountsAsReaderUntilItsRemoval`.

## Proof of impossibility

What remains is a descriptor that was opened *before* the write, and reads the previous version after it. The leader queries its client while that has a
lease, and assumes it on a busy shard. No rule covers all such descriptors.

1. **It can read after the save.** A reader never sees two versions mixed (F1), so the descriptor returns the old bytes until its close, and its job can
   finish an output at any later time. The `mtime` is fixed when the save returns, so only a time in the future could exceed all such outputs, and
   that would make every correct output look stale. A local disk has the same result for an input that is replaced by `rename`.
2. **Before the save, a client that is cut off cannot be asked.** Let a client open a nonempty file, and then lose its link to the shard. Its lease expires.
   Another client writes at W, gets W from `fstat`, and closes at C. In history A the first client had closed the file before W. In history B it reads
   the file between W and C, and writes an output elsewhere. That read needs no message: `fuse_cache_read_iter` (Linux 6.12, `fs/fuse/file.c`) passes a read below `i_size` to
   `generic_file_read_iter`, and a mapped page needs no call at all. The writer and the shard receive the same messages in both histories, so they store the same time.
   A needs W: a program that compares its `fstat` with a later `stat`, as Samba and editors do, otherwise reports a change by another writer. B needs
   a time after the output. Waiting for the link or failing the save would let one dead reader stop the writers of a file, which the robustness promise forbids.

In the second case the shard keeps W. The job then gets exactly what it would get on a local disk if it had read the file at its open.

**Checked by a second model:** the proof holds. Point 1 alone excludes a rule that covers every earlier descriptor. For point 2, `fuse_cache_read_iter` of
Linux 6.12 sends no request below `i_size` without `auto_inval_data`, which the mount does not set. Always dropping W would be right for B and wrong for A.
