# A mount in a time namespace removed other mounts' save records

- **Found by** a model, after `TestLockOfAStoppingMountEndsAfterSavesInItsSuccessor` failed beside a test that starts such a mount.
- **Symptom:** a killed job's lock ended before its save on another mount of the machine.
- **Cause:** `/proc` adds the reader's boottime offset to each start time, so the starting mount took all other mounts for exited ones.
- **Fix:** an offset other than 0 is part of the records' prefix.
- **Remains:** [loggers-5](loggers-5-records-across-boottime-offsets.md).
- **Test:** `TestMountWithABootTimeOffsetKeepsTheSaveRecordsOfOthers`.
