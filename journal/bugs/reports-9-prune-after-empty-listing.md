# An empty listing made a deletion remove every block

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** `mirror delete TARGET` exited with 0 and left no restorable snapshot.
- **Cause.** No roots meant no referenced blocks.
- **Fix.** Under a lock, each listing of records must have that lock. Pruning lists the roots a second time before it deletes a block. A
  service that always omits the same root and its confirmation is not detected.
- **Cost.** One more listing of records.
- **Test.** `TestMirrorDeletesNoBlockAfterEmptyListing`
