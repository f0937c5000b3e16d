# An S3 copy made a private file readable (gateways-10, reports-7)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `rclone touch` and `aws s3 mv` turned mode 0600 into 0644. The former also lost hard links and extended attributes.
- **Cause:** every copy was a new file with 0666 less the umask.
- **Fix:** a copy onto itself changes only `user.s3`, if the user may write the file. Any other copy, also by parts, gets the group and ACL of a
  source that is not readable by all, and only permissions that the source has. It is private if the user is not in that group.
- **Cost:** a copy reads its source's ACL. A metadata update no longer changes `Last-Modified`.
- **Test:** `TestMetadataUpdateChangesOnlyTheRecord`, `TestCopyHasTheReadersOfItsSource`.
