# `push --keep` deleted the snapshots of another cluster

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** Of two clusters that mirrored `/runs` to one target, one lost all its snapshots, and restored the other's files.
- **Cause.** Expiry and selection compared only paths.
- **Fix.** Expiry counts the series of the pushing cluster. `--adopt` rewrites the roots of a lost cluster as its own, so nothing else needs
  to know of succession. `restore` refuses several clusters, and `delete` a name that several snapshots have.
- **Rejected.** Inferring a successor from a restore, or from the times of the pushes. A rehearsal looks the same, and its source is alive.
- **Cost.** One more flag in the site-loss procedure. Without it, the lost cluster's snapshots stay.
- **Test.** `TestMirrorExpiresSnapshotsOfAnotherClusterOnlyAfterAdoption`, `TestSiteLossPage`
