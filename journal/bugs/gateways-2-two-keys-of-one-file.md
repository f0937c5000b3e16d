# S3 clients deleted files through their second keys (gateways-2, gateways-15, reports-2, review-8)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `aws s3 rm --recursive` of a link emptied its target. `aws s3 mv` and `rclone move` between two keys of one file deleted it. A delete
  of the absent key `latest` removed that link.
- **Cause:** a link to a directory, or a bucket inside another, gives a file two keys. Listings followed a link in their prefix, copies compared
  strings, and deletes unlinked whatever the path reached.
- **Fix:** a listing or a delete that passes a link is refused, and a delete removes only what a get would find. A copy compares the inodes of the two
  directories. Nested buckets are refused in the configuration, because `rclone move` sends no copy if the destination looks up to date.
  [gateways-15](gateways-15-move-onto-link.md) covers `rclone move` onto a link to the source (connectors2-3).
- **Rejected:** an empty listing for a prefix that passes a link, which was built first: `aws s3 sync --delete` then removed the local copy
  (connectors2-8). Also refusing deletes only in the outer bucket, which leaves the move from the inner one.
- **Cost:** one lookup per component of a deleted key. Clients must list a directory by its own key, and a configuration with nested buckets must be
  changed.
- **Test:** `TestNoDeleteOrListingFollowsALinkToADirectory`, `TestCopyBetweenTwoKeysOfOneFileIsRefused`, and two cases of the configuration's test.
