# A disjoint writer undoes a saved truncation (open)

- **Found by** an independent model that tested the last fixes before the release.
- **Symptom:** on one mount, A truncates `head;old-old;` to 5 bytes, B appends `row;`, and C opens the file and writes byte 0. A's `close` saves `head;row;`, and C's then saves `Head;old-old;row;`, as in 0.4.0. An `fsync` by A before the append avoids it.
- **Cause (from reading):** `commitPlan.run` records A's own base as the parent of its save, not the appended version, which is C's base. So `findForeignRanges` finds no path to that base, and C's save replaces instead of merging.
- **State:** found just before the release. No fix was tried.
- **Test:** `TestOpenOrderingBugs/UpdateAfterUnsavedTruncationAndAppend`, an expected failure.
