# `clone` failed beside a growing log

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** It ended with "stale file handle", and discarded its work.
- **Cause.** It opened the version from an old listing, which garbage collection had reclaimed after an append.
- **Fix.** `clone` and `du` look the name up again. `clone` also failed on a directory that was removed after the listing, and copied one
  that was moved out of the user's reach. It now skips both.
- **Rejected.** The first test held the clone at a dead storage node, but nothing was reclaimed in that state.
- **Cost.** One lookup for each directory.
- **Test.** `TestCloneSurvivesChangesAfterItsListing`
