# `mirror delete` without the cluster leaves the lag too low (open)

- **Symptom.** After the deletion of the newest snapshot from a machine without an administrator's configuration, the cluster reports no lag until
  the next push. The command warns.
- **Cause.** The cluster never contacts a target, and such a command cannot reach the cluster, so nothing can tell it.
- **Rejected.** Refusing that deletion, which would keep the snapshots of a lost cluster for ever.
- **Test.** The last step of `TestMirrorLagsAfterDeletionOfItsNewestSnapshot` is an expected failure.
