# Owners and compute nodes could suppress or delete scheduled snapshots

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** Snapshots with future `auto-` names made `snapshot run` do nothing (also tenants-14). Any unscoped client key could delete a
  scheduled snapshot (K96).
- **Cause.** The run tested only the name, and only the client checked who deletes.
- **Fix.** For a client key, the leader refuses such names, the deletion of a scheduled snapshot, and the replacement of the marks of its
  series. It checks the revision that the update expects, so applying the log is unchanged. The run adds a suffix if a snapshot of release
  0.6.0 has the name.
- **Second fix.** An owner could also fail the run by reaching the limit of pinned bytes, or by filling the series' record. At that limit, a
  scheduled snapshot now counts only the scheduled ones, and the leader refuses a client's snapshots beyond half of a scheduled series. A project
  can therefore pin four times its quota, and a run above the limit reads the trees of the project's scheduled snapshots once more.
- **Rejected.** Refusing only the deletion. An empty compaction releases the same blocks.
- **Cost.** The blocks of a snapshot that an owner deletes from such a series stay until the next `snapshot run`. Each scheduled creation
  compacts the marks, as each expiry already did.
- **Test.** `TestClientCredentialsCannotRemoveScheduledSnapshot`, `TestScheduleIgnoresOtherSnapshotWithItsName`,
  `TestOwnersSnapshotsLeaveRoomForTheSchedule`
