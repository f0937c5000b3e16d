# An idle appender got `ESTALE` after garbage collection

- **Found by** an independent model that tested storage.
- **Symptom:** every write of an `O_APPEND` descriptor that had missed two saves failed.
- **Cause:** its first write moved to the newest version that the mount remembered. Nothing protects that version.
- **Fix:** every use of a remembered version reads the current state after `ESTALE`, and decides again (`openfile/retry.go`).
- **Cost:** one read of the inode in that case.
- **Test:** `TestWritersSurviveTheCollectionOfARememberedVersion/IdleAppender`.
