# `snapshot restore` exceeded a quota severalfold

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** Consecutive restores left up to 96 MiB in a project of 20 MiB.
- **Cause:** Their commits had no reservation, so each shard checked only the periodic reports.
- **Fix:** A restore into a project reserves the bytes of each commit first.
- **Cost:** One call per commit in a project.
- **Test:** `TestConsecutiveRestoresStayWithinTheQuota`.
