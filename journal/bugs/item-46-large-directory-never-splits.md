# A directory of over 65,536 entries never splits

- **Found by** a review of the journal.
- **Symptom.** If it grew while splits were impossible, its commits stay on one shard.
- **Cause.** A split stores a hash of every existing name, in one log entry and in a layout that every client fetches.
- **Not fixed.** No fix was built: it needs a split that moves entries. The cause that needed no old client [is
  fixed](stress-5-dead-client-blocks-splits.md). Moving the entries into a new directory gives one that splits.
- **Test.** The expected failure `TestDirectoryThatGrewWhileSplitsWereImpossibleCanSplit`
