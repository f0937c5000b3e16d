# S3 clients deleted files through their second keys (gateways-2, gateways-15, reports-2, review-8)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `aws s3 rm --recursive` of a link emptied its target. `aws s3 mv` and `rclone move` between two keys of one file deleted it. A delete
  of the absent key `latest` removed that link.
- **Cause:** a link to a directory, or a bucket inside another, gives a file two keys. Listings followed a link in their prefix, copies compared
  strings, and deletes unlinked whatever the path reached.
- **Fix:** no listing follows a link, no delete passes one, and a delete removes only what a get would find. A copy compares the inodes of the two
  directories. Nested buckets are refused in the configuration, because `rclone move` sends no copy if the destination looks up to date. Still open:
  `rclone moveto` of one file to its own key through a link. Its requests are two HEADs and a DELETE of the real key, which a legitimate delete has
  too, so only keys that never pass a link would prevent it.
- **Rejected:** an error for such a listing. A listing with a prefix must be a part of the whole listing, which the manual says follows no link. Also
  refusing deletes only in the outer bucket, which leaves the move from the inner one.
- **Cost:** one lookup per component of a deleted key. A listing whose prefix passes a link is empty, and a configuration with nested buckets must be
  changed.
- **Test:** `TestNoDeleteOrListingFollowsALinkToADirectory`, `TestCopyBetweenTwoKeysOfOneFileIsRefused`, and two cases of the configuration's test.
