# `erase` attested completeness while a mirror from before a restore held the file

- **Found by** an independent model that tested restores.
- **Symptom.** After `mirror restore` into a new cluster, or the restore of a backup from before the first push, `erase --key-file` exited with 0.
  The mirror still restored the file.
- **Cause.** An erasure searches the recorded targets, and only a push recorded one.
- **Fix.** `mirror restore` records an unknown target at its destination. A `--key-file` that opens no recorded target makes the receipt incomplete.
- **Cost.** `mirror status` and `snapshot series` list the destination until `mirror forget`. If it gets a snapshot and no push, its lag grows.
- **Open.** After the restore of a backup from before a target's first push, nothing in the cluster names that target. Without `--key-file`, the receipt
  is complete until a push or a restore. The storage nodes could keep the locations as they keep revocations, which was not built.
  A restore without an administrator's credentials cannot record its target, and warns. Nor does one that is killed after its last step.
- **Test.** `TestErasureSearchesMirrorThatPrecedesARestore`, which has the open case as an expected failure.
