# S3 listings omitted or changed keys (reports-11, reports-12)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `aws s3 sync` exited with 0 without the absolute links. A control character in a name became U+FFFD, and the next page skipped keys.
- **Cause:** a link that the gateway may not follow counted as absent, and the XML encoder replaces characters.
- **Fix:** such a link is listed like an unreadable file, so its download fails. A key that XML cannot carry fails a listing that has not asked for
  URL encoding.
- **Cost:** rclone with the provider `Other` needs `--s3-list-url-encode` for such names.
- **Test:** `TestNoKeyOrLinkLeavesTheBucket`, `TestKeyThatXMLCannotCarryNeedsURLEncoding`.
