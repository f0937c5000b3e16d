# programs-7: Two sessions of MariaDB lost updates of a MyISAM table

**Found by:** an independent model that tested real programs on the mount.

**Symptom:** 200 acknowledged increments left a value of 34.

**Cause:** The server opens `NAME.MYD` once per concurrent session, and each open had its own working copy.

**Fix:** A mount's read-write opens of a file with that suffix share one, as PostgreSQL's do.

**Cost:** Unrelated read-write opens of such a file no longer save whole versions.

**Test:** `TestDatabaseNames/MyISAMSessionsSeeEachOthersWrites`.

**Quota refusals:** A refused rewrite with `O_TRUNC` keeps the previous version. A plain `O_RDWR` open saves its accepted bytes, as on a
local disk, because they may be a server's acknowledged rows. `TestDatabaseNames/RefusedMyISAMWriteKeepsUpdatesButNoRewrite` covers both.
