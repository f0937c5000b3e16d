# history-1, snapshots-6, limits-4, K121: long work expired its client's session

**Found by:** independent models, four times (also as tenants-1, limits-2 and limits-3).

**Symptom:** After 19 minutes of a `seal`, or of uploads on a slow link, another mount obtained the locks of every job on the mount, and
their writes were lost. A `mirror restore` of large files failed with "fenced" each time.

**Cause:** The control leader expired a session that held the horizon back by 16 epochs for 10 minutes, although it renewed. A seal, a
snapshot and each 1,024 extents of a restore held one pin, and a put took its pin before it queued for the link.

**Fix:** Only missing renewals expire a session, and `status` names a lagging one. A seal stamps its manifest again under a new pin, a
restore commits what has arrived, and a save releases its pin during the stamps after a fenced commit. Seals and restores also repeat a
fenced publication. See [long-pins.md](../long-pins.md).

**Cost:** A snapshot's creation, or a slow upload, delays reclamation in the whole cluster for as long as it lasts. A slow restore leaves
more versions in its file's history. No format changes.

**Tests:** `TestG4LaggingSessionSurvivesUntilItStopsRenewing`, which replaces `TestG4LaggingSessionExpires`,
`TestStatusNamesClientThatDelaysGarbageCollection`, `TestG1LongSealAdvancesItsPin`, `TestSlowRestoreOfOneFileAdvancesItsPin` and
`TestStampsAfterAFencedCommitDoNotStopTheHorizon`.
