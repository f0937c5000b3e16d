# `sync FILE` and the save of logs skipped a writer that extends after `SEEK_END`

- **Found by** an independent model that tested the mount.
- **Symptom:** `sync FILE` returned 0, and 35 s later the line was lost with the mount.
- **Cause:** both needed a preview, which a positional write past another writer's version does not get, because it may begin a backward rewrite.
- **Fix:** both also save a writer whose every change since a `SEEK_END` has begun at the end of the file. That save never replaces a version that the writer has missed.
- **Rejected:** saving every extension, which published `0000AAAA` (`TestConfirmedSaves/ReaderSyncPublishesNoBackwardRewrite`).
- **Error:** a writer that reaches the end without `SEEK_END` sends the same requests as that rewriter, so only its own calls save it. `sync FILE` then gives `EIO`.
- **Test:** `TestUnsavedExtensions/ReaderSyncSavesWriterAtTheEnd`, `TestLogThatIsWrittenAfterSeekEndIsSaved`.
