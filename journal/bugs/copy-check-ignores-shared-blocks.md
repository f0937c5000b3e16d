# A save reread the blocks that `CopyRange` had shared

- **Found by** `TestCompletionMovesNoDataAndSurvivesGarbageCollection`, which failed in 3 of 3 runs before any release had the fault.
- **Symptom:** the completion of an S3 upload of 42 MB made the storage nodes read 127 MB.
- **Cause:** a save's check had begun to ignore copies older than the block's stamp. A block that is shared under G6 has a pinned epoch as that
  stamp, and its copies keep their own.
- **Fix:** any copy of such a block counts, as before. A live version refers to it, so it is no garbage.
