# kills-5: a delayed append is dropped although the file was not rewritten

- **Found by** an independent model that tested killed writers. It is a regression from 0.4.0.
- **Symptom.** An `O_APPEND` writer is killed during an outage. Another mount changes a byte, or extends the file without `O_APPEND`. The
  killed writer's bytes, which no `close` or `fsync` had confirmed, are dropped.
- **Cause.** Since the fix of [record-1](record-1-delayed-append.md), `hasMissedRewrite` counts every commit other than an append as a
  rewrite.
- **Fix.** The other mount's open now waits for the announced append, for up to `client.timeout`, and so edits a version with those bytes.
- **Remains.** A longer outage, a `truncate` by path, or a descriptor from before the kill. Accepting extensions was rejected by reasoning:
  a restarted job that resumes after `SEEK_END` sends the same commit, and the delayed bytes would then corrupt its confirmed output.
- **Test.** `TestResumedJob/RemoteExtensionFollowsTheDelayedBytes`. `TestDelayedSavesOfKilledWriters/DelayedAppendFollowsAnExtension` is
  expected to fail.

## Resolution in 0.6.0

The bytes are committed before the exit, or else are an unpublished revision in history ([killed-jobs.md](../killed-jobs.md)).
The test is `TestDelayedSavesOfKilledWriters/DelayedAppendAfterAnExtensionIsInHistory`.
