# `stat` sees an mtime that is then restored

- **Found by** a review of the journal.
- **Symptom.** During a rename between shards that fails on an outdated hint, the destination directory briefly has a new mtime.
- **Cause.** The decider sets the times with its intent, before the participant has checked the source.
- **Not fixed.** `stat` would have to wait for an instant without any staged mutation, which a directory that many jobs publish into never
  has. That was not built. A poller lists the directory once too often, and misses nothing.
- **Related.** A link count of 0 from `stat` during an `rmdir` is no bug: a loop of `mkdir` and `rmdir` on ext4 gave it in 12,672 of 38,938
  calls.
- **Test.** The expected failure `TestStatDuringAFailingRenameHasTheOldMtime`
