# `rclone move` onto a symbolic link to its source deleted the file (partly fixed)

- **Found by** an independent model that tested the fix of [gateways-2](gateways-2-two-keys-of-one-file.md).
- **Symptom:** `result` is a link to `work`. `rclone moveto work result` exits with 0, and the link dangles.
- **Cause:** both keys have the same headers, so rclone sends no copy, and deletes the source. A file does not know the links to it.
- **First fix:** for a minute, the gateway remembered the keys whose headers a program had read without a download, and refused the delete. That
  [denied plain deletes](link-guard-refused-plain-deletes.md), and missed moves that decide from listings, as with `--size-only` and `--checksum`.
- **Second fix:** the delete makes the copy that the move has omitted: it replaces the link, with a rename that expects the link's inode. A wrong guess
  then costs a copy instead of an error, so listed links count too, and the `User-Agent` is no longer read. In S3, deleting one key leaves the other.
- **No stateless rule exists.** `rclone move --size-only` sends two listings and a delete, like a user who looks before deleting. Only a false size in
  the listing would make it copy, and clients that read by the listed size would then truncate downloads. Another ETag does not help `--checksum`, which
  falls back to sizes if either side has no MD5. This is reasoned from the requests, and was not built.
- **Open:** requests that reach different gateways, or a restarted one. `rclone move --no-traverse` with `--size-only`, `--checksum` or
  `--use-server-modtime` (regateways-5), which sends a `HEAD` only for the link, and lists only the source. Also `rclone dedupe --by-hash` (mount3-6), which sends one recursive listing
  and a delete, like `aws s3 sync --delete`. Counting that listing would turn every listed `latest` link into a stale copy at its target's delete. An
  ETag without the MD5 for links would make `rclone move --checksum` delete its source if the destination links to another file of the same size.
- **Rejected:** storing the links in an extended attribute of their target, which all gateways would see. A listing would then change the `ctime` of
  other users' files as root, and fail or stay unprotected at a full quota. Refusing after a listing: `aws s3 rm --recursive` deletes in any order.
- **Cost:** a listing resolves each link's path. After a listing of a link with its target's name, the target's delete frees no space until that link
  is deleted too. A link to a directory still causes a refusal for a minute. Each of the two tables has at most 131,072 entries.
- **Test:** `TestMoveOntoALinkToItsSourceKeepsTheFile` with rclone, the `TestDelete...` tests of `aliases_test.go`, and the expected failure
  `TestMoveOntoALinkThroughTwoGatewaysKeepsTheFile`.
- **Regression,** found by an independent model before any release: after any listing of a link, `aws s3 rm` and a new put of its target, or
  `rclone sync --backup-dir`, left a stale copy in its place. A listed link now counts only if the target's directory was listed within a minute of
  it, and the target was not copied. `rclone delete` just after a listing of the links still sends the requests of a move
  (regateways-4, the expected failure `TestListedLinkFollowsATargetThatIsListedAndDeleted`), so keeping the link would lose the file of that move.
  `TestListedLinkFollowsATargetThatIsReplacedWithoutAMoveOntoIt` shows the regression.
- **Second regression** (regateways-9): the delete compared the times of the last two listings, so another listing of the source during a long move
  made its remaining deletes lose files. The later of the two listings now records the link for a day.
  `TestListingDuringALongMoveKeepsItsDestinations` shows it.
