# operator4-3: the cleanup of a killed `put` changes the `mtime` of a migrated directory (open)

- **Found by:** a model that tested the operator's tools. Release 0.6.0 has it too.
- **Symptom:** `put --update` is killed and repeated within 30 s, and `--verify` passes. Each directory with a leftover
  `.vulcan-copy-*` name then gets the current time as its `mtime`.
- **Cause:** `copycleanup` removes those names when the killed command's session has expired, with an ordinary `Remove`.
  The repetition has already set the directories' times by then.
- **Not attempted:** A removal that keeps the `mtime`. Old and new metadata nodes would have to apply it identically.
- **Test:** `TestCleanupIgnoresPublishedCloneWithTemporaryName` ends with the expected failure.
