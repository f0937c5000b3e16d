# A locked chunk that covered a short file replaced another mount's disjoint save

- **Found by** an independent model that tested the merge by comparison.
- **Symptom:** the file is `0`. One mount locks two bytes and writes `aa`, and another saves `bb` at offset 2 without a lock. The result was `aa`.
- **Cause:** an overwriter commits conditionally first, and wins only if it cannot merge. A locked one skipped that step, because a conditional commit
  would have prevented the shard's merge of locked ranges.
- **Fix:** it commits with `Commit.known_version`, which permits that merge and refuses a replacement (`commitWithoutReplacing`).
- **Cost:** none unless it has missed an unlocked save. It then compares the versions, like any other overwriter.
- **Test:** `TestContract/*/LockedOverwriteOfAShortFileMerges`.
