# Processes before 0.6.0 were admitted (K42, growth-8)

**Found by:** models that tested mixed releases.

**Symptom:** a mount of 0.5.0 silently discarded other mounts' saves, and ignored shared directories, caps and the census of `seal`. Its `backup create` could panic during `shard grow`.

**Cause:** the control leader admitted every client from format 3, and a shard admitted a backup without a session unless the map already used format 7.

**Fix:** `version.OldestPeerFormat` is 7. The leader refuses an older client's session and renewal, and an older server's registration and heartbeat. From cluster format 5, a shard refuses a backup without a session.
Deleted, because only such processes used them: the call `ListDeleted`, the lease fields of 0.3.0, the lists of older clients in the census, `erase` and `shard grow`, and the fallbacks of four commands.

**Kept:** the checks of a session's format inside the control state machine, and every `isAtLeast` branch, because old logs must replay identically.

**Not refused:** administrative commands of 0.5.0 that open no session, such as `status`. Their requests equal those of 0.6.0, which names no format in them. They write no file.

**Cost:** no rolling upgrade from 0.5.0, or from the development formats 5 and 6. A running mount of 0.5.0 stops serving when an upgraded node leads the control group.

**Tests:** `TestReleaseBeforeThePreviousIsRefused` runs the real 0.5.0, and replaces the rolling upgrades from formats 4 and 6. `TestSessionsRefuseClientsBeforeOldestPeerRelease`, `TestClusterOfAnyVersionRefusesServersBeforeOldestPeerRelease`.
