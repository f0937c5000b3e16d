# A lock ends before a save on a mount with another boottime offset (loggers-5)

- **Found by** an independent model that tested the fixes of locks.
- **Symptom:** a job locks a file on one mount, writes on another, and is killed during a storage pause. The next holder reads the old bytes.
- **Cause:** records name processes by their start times, which depend on the offset. So such mounts do not share their records.
- **Not attempted.** Subtracting the offset from each start time would let them share.
- **Test:** the expected failure `TestLockEndsAfterASaveOnAMountWithAnotherBootTimeOffset`.

## Resolution in 0.6.0

The lock outlasts the exit, and the exit outlasts the save, so mounts need no records of saves ([killed-jobs.md](../killed-jobs.md)). The test asserts that.
