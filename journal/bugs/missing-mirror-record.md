# A mirror that had lost a snapshot's record passed `mirror verify`

- **Found by** an independent model that damaged each kind of object in a target.
- **Reproduction.** Push two snapshots to a directory, and delete the newer one's file under `records/`. `mirror verify` counts one snapshot and no damage.
  `mirror restore` restores the older snapshot, whole, and exits with 0. A record with a changed byte is reported.
- **Cause.** The listing of `records/` is the only list of snapshots, so a lost record looks like a push that ended before it wrote that record.
- **Fix.** A push writes an empty confirmation after each root, and adds it to the roots that lack one. A confirmation without its root is an
  unreadable snapshot. No check of the target alone can reveal the loss of both, which equals an earlier state of the target.
  The cluster that pushed knows the time of its last push, so a restore into it fails without `--snapshot`. `mirror verify`, which needs no
  cluster, and a restore into another cluster still cannot tell.
- **Test:** `TestMirrorThatLostItsNewestRootRestoresNoOlderSnapshot`.
