# final-3: A creator's `ftruncate` replaces another writer's save by zeros

**Found by:** an independent model that tested the fix of transfer-1.

**Symptom:** A process creates a file with `O_TRUNC`, another mount saves 10 bytes, and the creator truncates to 10 and closes.
The file has 10 zeros. Release 0.4.0 kept the bytes.

**Cause:** Since the fix of review-1, such a creator edits the empty version, and the last save wins whole.

**Fix:** None: that is the rule for independent writers. Moving the creator to the newer version at an equal size was rejected,
because two programs that create and size one output would mix their bytes again.

**Cost:** None.

**Test:** `TestCreatorTruncatesToTheSizeOfAnotherSave`, an expected failure.
