# A rename that failed with `ENOTEMPTY` changed a directory's mtime

- **Found by** an independent model that tested the fixes of the namespace: 30 of 46 such renames within a split directory.
- **Cause.** The source's shard sets the times with its intent. A third shard then refused to remove the target. No split is needed.
- **Fix.** The coordinator first asks the target's shard. If that predicts a refusal, the source's intent keeps the times.
- **Rejected** by reasoning. Restoring the mtime on a participant's abort comes after the call has returned, and needs lease recalls.
- **Cost.** One more call between shards for an unstaged rename onto a directory.
- **Remains.** The mtime still advances if the target gains its first entry during the call, or another late check fails (item 19).
- **Test.** `TestRenameOntoNonemptyDirectoryKeepsTheMtimes`
