# Rewriting a punched or truncated range gave EDQUOT

- **Found by:** an independent model that tested tokens, scopes and quotas.
- **Symptom:** Writes to the freed range of a sparse file failed at 60% of the limit.
- **Cause:** Only overwrites reduced the estimate of the base.
- **Fix:** Truncations, punched holes and copied holes subtract the data that they remove.
- **Cost:** In a project, these calls read the block list of the range.
- **Test:** `TestRewriteQuota/RemovedDataCanBeWrittenAgain`.
