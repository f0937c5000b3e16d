# K189: the bytes of a failed save were in no revision

- **Found by** an independent model that listed the known bugs.
- **Symptom.** Shells, exits and Open MPI ignore the result of `close`. After a conflict or a lost lock the job exited with 0, and its bytes were nowhere.
- **Cause.** Only a killed process's late changes were stored in history. A working copy that the mount itself had failed also went on accepting writes.
- **Fix.** `workingCopy.save` stores an `unpublished` revision after any failure but a timeout, once per set of changes. Each later write gives the save's error.
  If the base was reclaimed, the revision has the writes and holes. That commit carries no threads, because the fence of a lost lock would refuse it.
- **Found on the way.** The intermediate drafts of an unpublished revision of over 16,384 extents were judged as saves, so a missed version refused them.
  An unpublished revision takes a version number, which made a save of unchanged bytes believe that it had missed two versions.
- **Not covered.** A block whose upload has failed is gone, and a revision without it would have wrong bytes. Stores to a mapping after a failed `msync` may be refused at their writeback.
- **Cost.** A failing call also uploads the remaining bytes and makes one commit. A write takes the file's mutex once more. No format change.
- **Tests.** `TestContract/*/FailedSaveIsInHistory`, `FailedSaveWithManyExtentsIsInHistory`, `SaveThatWouldDropAnAppendIsInHistory` and `RandomWritersLoseNoSave`.
