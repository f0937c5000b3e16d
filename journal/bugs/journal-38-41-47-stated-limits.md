# Stated limits of certificates, the audit log and quotas

The project's own records list these. They were compared with the manual and the code, and none was run again.

- **A cut-off process misses revocations:** a metadata node in that state admitted machines, which is
  [fixed](access-15-revoked-token-joins.md). A cut-off storage node still serves a revoked client that knows a block's hash.
- **The authority's key is on the metadata nodes, and a token admits many machines:** this is the documented design.
- **The audit log is not synced or replicated, omits reads and writes, and disks are not encrypted:** the manual promises
  none of these, and each would be a new feature.
- **A quota was exceeded 1.98 times in a partition:** that is within the documented bound. Avoiding it would stop all
  writes of a project near its limit whenever one shard is unavailable.
- **A writer can outrun the reserve of a small cluster:** the save then fails with `ENOSPC` and keeps the previous version,
  as documented.
