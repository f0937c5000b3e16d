# history-2: released record locks counted as lost

**Found by** an independent model that checked recorded histories.

**Symptom.** A process that had unlocked its two records got `EIO` for all its output after a session expiry.

**Cause.** The record kept only the hull of an owner's ranges, and ended only if one unlock covered that.

**Fix.** It has the exact ranges.

**Cost.** None.

**Test.** `TestLostLockAffectsOnlyItsHolder`.
