# `status` was healthy before any audit

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** After a restore, `status` exited with 0 for about `gc_interval` while blocks had no copy.
- **Cause:** A report without an audit counted as one without missing blocks.
- **Fix:** `status` fails while three or more storage nodes have not swept a cycle since their start, or since the last restore or recovery. With
  fewer, each block has an owner that has audited it. The first cycle after a restore or recovery starts at once, and deletes no block.
- **Cost:** After a restore, a recovery or a start of three storage nodes, the cluster is healthy only after a mark and a sweep.
- **Test:** `TestRestoredClusterIsUnhealthyUntilItsBlocksAreAudited`.
