# A truncation to the saved size keeps another open's earlier extension

- **Found by** the model that fixed appends-6, by comparing random sequences of calls with a local disk.
- **Symptom.** One open has an unsaved `fallocate`. Another on its mount truncates the file to its saved size. The NUL bytes remain.
  Any later `ftruncate` that does not shorten the saved version can likewise lose to an earlier, unsaved one.
- **Cause.** That truncation changes no byte of its own working copy, so the merge keeps the other writer's size.
- **Fix.** The file keeps the size that all unsaved resizes produce in the order of their calls, and a save that merges only resizes
  takes that size ([appends](../appends.md)).
- **Failed attempts.** Saving the earlier change of size first, in four variants. Each made random sequences wrong that had been right, and
  some lost data, because the first open is then based on an outdated version.
- **Test.** `TestSizeChangesBesideOtherOpens/TruncationRemovesUnsavedExtension` and
  `TestSizeChangesBesideOtherOpens/LaterTruncationDeterminesSize`.
