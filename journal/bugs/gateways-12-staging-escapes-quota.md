# A multipart upload gives its user a directory outside the project's quota (open)

- **Found by** an independent model that tested release 0.6.0.
- **Cause:** the link to an upload in a nested project is in `BUCKET/.vulcan-s3/UID`, which that user owns.
- **Not built:** root could own that directory, or the links could move elsewhere. Older gateways create and remove links there as the user, and
  look for uploads nowhere else, so either change fails uploads during a rolling upgrade. It needs one release that accepts both layouts first.
- **Test:** `TestUploadIntoAProjectGivesNoDirectoryOutsideIt` is an expected failure.
