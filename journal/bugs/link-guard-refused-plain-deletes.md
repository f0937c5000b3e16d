# The guard against moves onto links refused plain deletes

- **Found by** an independent model that tested the fix of [gateways-15](gateways-15-move-onto-link.md).
- **Symptom:** `z` is a link to `a`. `rclone sync` could never delete `a`. Its delete also gave `AccessDenied` after a copy of `z` to a third key, and
  in `aws s3 rm --recursive` after `rclone lsl`.
- **Cause:** any HEAD of the link by that user caused the refusal, and only a download ended it. Each `rclone sync` sends that HEAD again.
- **Fix:** the refusal needs a HEAD of both keys, which a move sends and a sync does not, from the program that deletes (by its `User-Agent`). A copy
  counts as a download. The deleted key has its own entry, so that HEADs of many links cannot evict it.
- **Rejected:** forgetting the deleted key at a refusal, so that a repeated delete succeeds at once. Each retry of a move then needs its HEAD to arrive
  again. Of 45 `rclone move --checksum` of a directory, 8 passed the guard with that rule, 6 without it, and 5 before this fix.
- **Cost:** two entries per HEAD. One program's HEAD of both keys still looks like a move, as in `rclone delete --max-age`, whose own retry succeeds
  once it has deleted the link. Otherwise the delete succeeds a minute later.
- **Test:** `TestTargetOfALinkIsDeletedWithoutAMove` and `TestDeleteReplacesALinkOnlyAfterAHeadOfItsOwnKey`.
- **Later:** a copy [replaced](gateways-15-move-onto-link.md) the refusal, except for links to directories.
