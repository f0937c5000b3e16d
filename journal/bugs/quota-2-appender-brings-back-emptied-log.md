# An appender's truncation took a project to 160% of its limit

- **Found by:** an independent model that tested tokens, scopes and quotas.
- **Symptom:** Another mount emptied a log and used the freed quota. The appender then cut one byte, and saved the
  whole old log.
- **Cause:** A regression of the fix of access-21: an append reserves only its growth, and became a rewrite without
  asking the shard.
- **Fix:** The first change that is not an append reserves the whole file. The shard checks the quota for the part of
  the base that the file has lost.
- **Cost:** One more call for each rewrite in a project of a file above the initial grant.
- **Test:** `TestRewriteQuota/AppenderCannotBringBackAnEmptiedLog`.
