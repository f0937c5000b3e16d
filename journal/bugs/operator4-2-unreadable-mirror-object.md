# One unreadable object counted as an outage of a mirror's target

**Found by** a model that tested the operator's tools. It is a regression from 0.6.0.

**Symptom.** One object gave `EIO` permanently, or MinIO answered 503 `SlowDownRead` after a flipped bit. `mirror verify` stopped at it with exit
code 1, and `mirror restore --skip-damaged` restored 0 of 10 files. On S3, the error lacked the object's key.

**Cause.** Release 0.6.0 took every failed read for damage, also in an outage. [Its fix](../mirror-faults.md) took none for damage.

**Fix.** `retryingBackend.getObject` returns `ErrDamaged`, which every command already handles, if all of these hold:

1. The read has failed for the whole retry timeout, with an error that one object can cause. Throttling, a refused connection, a denied
   request and a directory's network errors do not count. `EBADMSG` and `EUCLEAN` count, and are not repeated.
2. A listing succeeds, and most of up to 9 other objects of the same kind are readable. A directory's page cache is dropped for them first.
3. The read fails for another 10 seconds, and step 2 succeeds again. Otherwise an outage that ends just before step 2 would be damage.

The process remembers the key, so that each further snapshot with that block costs one attempt. An unreadable descriptor now gives way to its
copy. Damage deletes nothing: pruning stops at it, and a repair or an expiry first uploads the block from the cluster.

**Rejected.**

| Option | Why not |
| --- | --- |
| Probe only the descriptor, or the object's metadata | Both can be served while no block is |
| Sample before the retry timeout ends | A partial outage of a few minutes, which a restore survives today, would omit files |

**Cost and limits.** The first read of such an object takes 70 seconds in a directory and 15 minutes on S3. No reader can distinguish it from an
outage of a minority of the objects that outlasts that time. If half of the sample is unreadable, or the target has no other block, the command
still fails with exit code 1. A directory of the target that cannot be listed does the same.

**Regression.** A model that tested this fix stopped the server behind `rclone mount --vfs-cache-mode full`. Its cache served the sample, so `mirror verify`
advised deleting intact snapshots, and `--skip-damaged` published 0 of 10 files. No sample can exclude that, so the consequences are now limited:

- A command counts at most 3 objects as unreadable, and fails as in an outage beyond that.
- Their errors include `ErrUnreadable`, for which no message advises a deletion.
- A restore that met one publishes nothing unless it has half of the snapshot's files and of its bytes without holes. The count alone is not
  enough, because one tree block can hide every file.

More than 3 bad sectors, or one that costs most of a snapshot, therefore stop `--skip-damaged` until the operator removes those objects.

**Tests.** `internal/tools/mirror/target/unreadable_test.go` and `TestUnreadableMirrorBlockNeverCostsMostOfARestore`.
