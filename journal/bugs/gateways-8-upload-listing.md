# The listing of uploads ignored its prefix (gateways-8)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** rclone's cleanup of one directory aborted the running uploads of all others, and paging failed.
- **Cause:** the library's helper expects a list that is already filtered by prefix and key marker. It also fails if the marker's upload has ended, as
  it has in every cleanup.
- **Fix:** the gateway fills the page itself, by comparing keys and ids.
- **Cost:** none.
- **Test:** `TestUploadListingHasEachUploadOfItsPrefixOnce`.
