# The S3 gateway ignores `x-amz-acl: private` (K85, open)

- **Symptom:** the object gets the mode that the key's umask or the directory's default ACL gives it, so other users may read it.
- **Rejected:** refusing the header unless the result is private, or creating such objects with mode 0600. rclone 1.60 sends that header with
  every upload by default, so the first fails all of them, and the second hides them from the user's group. A request does not show whether its
  user has asked for the header.
- **Test:** `TestPutWithAPrivateACLIsPrivate` is an expected failure.
