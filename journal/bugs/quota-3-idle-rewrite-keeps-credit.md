# A rewrite that had not written yet kept the credit of a replaced version

- **Found by:** an independent model that tested tokens, scopes and quotas.
- **Symptom:** After `job > output`, another mount shrank the file and used the freed quota. The job then took the
  project to 165% of its limit.
- **Cause:** The client credited a rewrite with its base without a record on the shard.
- **Fix:** Without a record, a rewrite has only the initial grant.
- **Rejected or failed:** Ending the credit after 5 s would leave the same overshoot within that time.
- **Cost:** As for quota-2. `TestFileWithinGrantAndItsRewriteMakeNoCall` required the unrecorded credit, and now
  requires exactly one call for it.
- **Test:** `TestRewriteQuota/IdleRewriteLosesTheCreditOfAReplacedBase`.
