# The snapshot mount ignored caps

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** A user with `--bytes 2MiB` read up to 215 MiB/s.
- **Cause:** Its reads had no user and no throttle.
- **Fix:** A read waits for its user's cap. As on a live mount, it counts towards an opener without a cap if there is one. Calls to the shards, as by
  `snapshot create`, are unchanged.
- **Cost:** One small allocation per open.
- **Test:** `TestSnapshotMountObeysTheCapOnBytes`.
