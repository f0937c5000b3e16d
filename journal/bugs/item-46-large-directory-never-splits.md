# A directory of over 65,536 entries never splits

- **Found by** a review of the journal.
- **Symptom.** If it grew while splits were impossible, its commits stay on one shard.
- **Cause.** A split stores a hash of every existing name, in one log entry and in a layout that every client fetches.
- **Failed attempt.** With a limit of 2^20, a directory of 70,000 entries qualifies. But each replica checks the limit when it applies
  the split, so builds of one format would diverge. The hashes also take 280 kB at 70,000 entries and 4 MiB at 2^20, and from about
  two million they exceed a message's 8 MiB.
- **Not fixed.** It needs a new format with a split that moves entries. The cause that needed no old client [is
  fixed](stress-5-dead-client-blocks-splits.md). Moving the entries into a new directory gives one that splits.
- **Test.** The expected failure `TestDirectoryThatGrewWhileSplitsWereImpossibleCanSplit`
