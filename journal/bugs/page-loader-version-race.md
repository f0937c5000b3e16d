# The page loader's open raced with other calls on its view

- **Found by** the race detector, in a run of the POSIX suite. No release has this bug.
- **Symptom:** a data race between `OpenPageLoader` and a `stat`.
- **Cause:** the loader used `View.versions` without `contentMu`, which guards it.
- **Fix:** only an open that holds `contentMu` gets that opener. The loader opens its version directly, as it did before.
- **Test:** `TestPagesLoadedAheadOfASharedScanShowItsVersion` with the race detector.
