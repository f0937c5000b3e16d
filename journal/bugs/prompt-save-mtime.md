# A save within 5 s could keep an `mtime` that hides it from `make` (partly open)

- **Found by** a model that tested the caveats of the manual.
- **Symptom:** a save kept the time of its last write, although a read-write descriptor or a Go client had read the previous version after that write.
- **Cause:** only the read-only opens of mounts counted as readers.
- **Fix:** every `read` counts, and Go clients answer the shard's query. A client that has ended its leases since the write counts as a reader of each file that it had leased.
- **Second fix:** a client without a lease on the file reports its read in the background: a Go client at most once per 100 ms and open file, and a mount at its open and close if leases are off. The leader keeps that time for 10 s. A model that tested this found that `CopyRange`, and so `clone`, sent no report (leases-8); it does now.
- **Cost:** those calls, for which only the close of a client waits.
- **Remains:** a read between two reports, a report that arrives after the commit, and any read on a busy shard, where reports would return the load that followers take to the leader. Reads from the kernel's cache send no request, so no report can cover them all. Recording lookups on the leader would count every `stat`. Always using the time of the commit would break Samba's durable handles, and the order of an index and its data file.
- **Test:** `TestEveryReaderOfThePreviousVersionAdvancesTheMtime`, `TestReaderWithoutALeaseAdvancesTheMtime`, `TestReportedReadDropsTentativeMtimeWithoutLeases`, `TestRemovedHolderCountsAsReaderUntilItsRemoval`, and the expected failure `TestReadWithoutLeaseDropsTentativeMtime`.
