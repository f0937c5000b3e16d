# A truncation to a nonzero size failed a log without `O_APPEND`

- **Found by** a review of the fix for `copytruncate`.
- **Symptom.** `job > log` ran, and another open on its mount called `truncate -s 100 log`. Each later save of the job gave `EIO`.
- **Cause.** A writer's ranges count from its open, so the truncation conflicted with bytes that the job had saved long before. The save could then only replace
  the truncated version, which the rule against dropping a resize forbids.
- **Fix.** A truncation to a nonzero size first saves the logs that it cuts, as it does appends. A log's later bytes merge onto a version that differs from its
  base only by its mount's resizes. The result is that of a local disk.
- **A wrong guess.** At first a log was a writer that had only extended its base. An independent model's random programs still failed in 82 of 700 runs: after another
  open has extended the file, the job writes into that hole. A log is now a writer that began by extending, and whose writes are consecutive.
- **Rejected.** Merging without that first save would silently undo the truncation of a new file, all of whose bytes are unsaved.
- **Still an error.** An unsaved rewrite of a nonempty version is no log: applying the truncation would publish a rewrite with a hole, and ignoring it would drop it.
  A shell's `>` saves its truncation at once, so it is not affected.
- **Another mount's truncation (open)** fails every writer but an appender or rewriter. **Failed attempt:** a log whose base was its own save merged onto a version
  that was only shortened. But a shell's `> file` saves an empty version at once, which looks like a rotation. Any sequential writer that had saved before then
  published zeros and its tail with no error, until the redirection's save. It was undone.
- **Test.** `TestShortenedLog`, with an expected failure for another mount.
