# 20,000 uploads in one project made most writes fail

- **Found by:** an independent model that ran stress tests.
- **Symptom:** Writes took over 60 s, and most failed as unavailable, with under 1% of the quota used.
- **Cause:** Each `Reserve` made every shard read the inodes of all the project's reservations.
- **Fix:** Calls that wait for one recount share the next. Each still sees a recount that began after it.
- **Test:** `TestConcurrentCallsShareARecountThatBeginsAfterThem`.
