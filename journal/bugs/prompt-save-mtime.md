# A save within 5 s could keep an `mtime` that hides it from `make` (partly open)

- **Found by** a model that tested the caveats of the manual.
- **Symptom:** a save kept the time of its last write, although a read-write descriptor or a Go client had read the previous version after that write.
- **Cause:** only the read-only opens of mounts counted as readers.
- **Fix:** every `read` counts, and Go clients answer the shard's query. A client that has ended its leases since the write counts as a reader of each file that it had leased.
- **Second fix:** a client without a lease on the file reports its read in the background: a Go client at most once per 100 ms and open file, and a mount at its open and close if leases are off. The leader keeps that time for 10 s. A model that tested this found that `CopyRange`, and so `clone`, sent no report (leases-8); it does now.
- **Cost:** those calls, for which only the close of a client waits.
- **Third fix:** over a nonempty version, the leader keeps the time of the write only if it can know the readers. It cannot if leases are off, or for 6 s after it told a client that it is busy. A client that got the file without any lease counts as a reader, and a Go client's reads extend its lease.
- **A failed attempt** applied that to new files too. A model that tested it found indexes older than their data files again, and a `ctime` that changed at `close`.
- **Remains:** a client without a lease whose report is lost or arrives after the commit, or that omits it: because its own calls took 200 ms, or because the shard is busy and the file is empty.
- **Not impossible, but too costly:** without a lease or a report, the leader receives the same requests whether or not such a reader exists. An index needs the time of the write in one case, and `make` that of the commit in the other. The cure is a call to the leader before each such read, which is the load that a busy shard sheds.
- **Test:** `TestEveryReaderOfThePreviousVersionAdvancesTheMtime`, `TestReaderWithoutALeaseAdvancesTheMtime`, `TestReportedReadDropsTentativeMtimeWithoutLeases`, `TestIndexIsNewerThanItsDataFileWithoutLeases`, `TestTentativeMtimeIsDroppedAfterABusyHint`, `TestRemovedHolderCountsAsReaderUntilItsRemoval`, and `TestReadWithoutLeaseDropsTentativeMtime`.
- **Known-failure test:** `TestPromptSaveOfAnEmptyFileIgnoresUnreportedReaders`.
