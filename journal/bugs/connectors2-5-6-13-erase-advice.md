# The actions that `erase` printed did harm (connectors2-5, 6, 13)

- **Found by** an independent model that tested the fixes of snapshots-3 and snapshots-7.
- **Symptom:** after the actions of `--dry-run`, a complete erasure left a restorable copy (5). The printed `snapshot delete` deleted another directory's
  snapshot (6). `--resume` asked for the removal of a later, unrelated file (13).
- **Cause:** only a refusal wrote the pending file. The action had the path of the series' last snapshot. Snapshots of any time were searched by path.
- **Fix:** every new run that lists a holder writes the pending file. The action has the present path and the series, quoted for a shell. A snapshot
  from after `named_until` is searched only for blocks.
- **Cost:** a dry run that finds holders needs a writable directory for its receipt.
- **Test:** `TestEraseKnowsTheBlocksOfHoldersThatDryRunListed`, `TestEraseActionsDeleteOnlyTheHolders`, `TestResumedEraseIgnoresSnapshotOfLaterFile`.
