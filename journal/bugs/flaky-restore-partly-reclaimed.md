# A delayed removal split a deletion in two

- **Found by** the project's lead: `TestRestoreReportsDeletionThatIsPartlyReclaimed` got exit code 3 instead of 1 at a load average above 150.
- **Cause.** A removal carried the age of the last listing, and `restore` subtracted it from the shard's time of the removal. The result was
  late by the call's latency, so earlier removals of the same `rm -r` seemed to precede the listing. That is a fault of the product:
  a pause of the leader made `restore` return a part of the tree. That it caused the one observed failure is an inference.
- **Fix.** A removal also carries the hybrid clock's reading at the listing, which precedes every later call's timestamp.
- **Not tried.** A tolerance for the latency, which has no bound.
- **Cost.** 9 bytes for each removal, stored from format 3.
- **Test.** `TestRestoreUndoesDeletionWhoseRemovalWasDelayed` pauses the metadata node for 3 s.
