# `coding status --wait` failed while marks were deferred

- **Found by** an independent model that tested erasure coding.
- **Symptom:** it printed "Pending: 0 B" and exited with 10, in a namespace whose mark interval exceeded the wait.
- **Cause:** it always waited for a GC cycle that began after the call, and requested none.
- **Fix:** the leader reports whether a new cycle would make a block cold. If not, the last cycle's counts suffice. Otherwise the command requests a cycle.
- **Cost:** that cycle compacts like `gc run`.
- **Tests:** `TestCodingStatusDoesNotWaitForAutomaticCycle`, `TestColdEpochIsCurrentUntilSampleReachesTheAge`.
