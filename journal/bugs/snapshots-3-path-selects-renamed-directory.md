# Snapshot commands acted on a directory that had left the path

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** `restore`, `delete` and `schedule --remove` on a reused path took the series of the live directory that was renamed away. It
  was also found as tenants-2.
- **Cause.** `listSeries` added every series with that recorded path.
- **Fix.** `Store.FindSeries` adds only deleted directories. A name that two series have is refused, and `SERIES/NAME` selects one. `digest
  --snapshot` had a copy of the lookup, and now shares it.
- **Cost.** A script that used the former path of a renamed directory fails.
- **Test.** `TestSnapshotCommandsIgnoreDirectoryThatWasRenamedAway`, `TestSnapshotNameOfPresentAndDeletedDirectoryNeedsItsSeries`
