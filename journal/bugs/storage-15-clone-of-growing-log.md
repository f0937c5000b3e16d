# A long `clone` failed with "stale file handle"

- **Found by** an independent model that tested storage.
- **Fix.** It is [clients-14](clients-14-clone-of-growing-log.md), which has the cause and the fix.
- **Test.** `TestCloneSurvivesChangesAfterItsListing`
