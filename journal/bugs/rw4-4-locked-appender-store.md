# A locked appender's store undoes another open's update (rw4-4, open)

- **Found by** a model's differential fuzzer. 0.6.0 has it too.
- **Symptom.** Under `flock`, an `O_RDWR|O_APPEND` descriptor appends and stores to its mapping. A second open of the process overwrites other bytes of that page and closes. The first appends again
  and closes. Every call succeeds, and the update is gone. Without the lock or the last append, the close gives `EIO`.
- **Cause.** Not traced, and no fix was tried.
- **Test.** `TestKnownBugsOfWriters/LockedAppenderStoresBesideAnUpdate`, expected to fail.
