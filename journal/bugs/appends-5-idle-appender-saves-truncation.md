# appends-5: an idle appender saves a rewrite's truncation (open)

- **Found by** an independent model that tested the fixes of open files. 0.4.0 has it too.
- **Symptom:** an `O_APPEND` open comes between another open's `O_TRUNC` and its first write. Other mounts read an empty file, and
  if the quota refuses the rewrite, its accepted part replaces the previous version.
- **Cause:** that open saves the truncation, so that the appender sees the size 0.
- **Rejected:** delaying the save until the first `fstat` or `SEEK_END`. Python's `open` calls both.
- **Failed attempt:** the open saved nothing, its clean working copy omitted the truncated bytes, and the first append saved the truncation.
  That kept the previous version, but was undone because of [truncations-3](truncations-3-observed-truncation-undone.md).
- **Rejected, not built:** keeping the save, and committing the previous version again after the refusal, even only if the empty version is still the newest.
  An appender on any mount may have seen the size 0 and not written yet. No commit shows that, and its header would follow the old bytes.
- **Test:** `TestSizeChangesBesideOtherOpens/RefusedRewriteBesideIdleAppenderKeepsVersion`, expected to fail.

## Proof of impossibility

The refused `write` gives `EDQUOT`, and the file then has the accepted bytes, as on a local disk. Keeping the previous version
instead contradicts one of two promises.

- **With an appender.** Its `fstat` or `SEEK_END` must return 0, because programs write their header only then. It may tell a job on
  another mount to append, and that append must follow the truncation, or the rewriter's save would remove it. So the shard must have
  the empty version before the mount answers. Committing the old bytes again after the refusal would put the appender's header behind them.
- **With `command > file`.** The shell calls `open`, `dup2` and `close`. `filp_close` calls `fuse_flush` for every descriptor, and
  `fuse_flush_in` has no count of the remaining ones. A `close` that returns 0 promises a save, and every later open must see that
  version or a newer one. So the empty version exists before the command starts. Whatever makes the later save fail, such as the loss of
  the machine, can prevent a restoring commit too. `vulcan history` has the previous version.

Checked against Linux's source by a second model.
