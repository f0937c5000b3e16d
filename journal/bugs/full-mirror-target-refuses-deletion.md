# A full mirror target refused `mirror delete`

- **Symptom.** The command that frees space failed with `ENOSPC`. It was a known issue of the README.
- **Cause.** A deletion first writes its lock record, for which an interrupted push had left no space.
- **Fix.** A push stores a record of 256 KiB before its blocks. A deletion that cannot write its lock deletes that record, and tries again.
- **Rejected.** Deleting without a lock, which can remove the blocks of a running push.
- **Cost.** 256 KiB, and one listing of the records in a push that sends a snapshot. Another writer of the target's disk can take the freed space.
- **Open.** A directory target whose file system hangs still blocks the command. A timeout cannot revoke an `unlink` in the kernel, so the
  command would have to keep its lock, and could not bound when the next push is safe.
- **Test.** `TestMirrorDeletesSnapshotsAtAFullTarget`
