# The listing of a staging directory did not end

- **Found by** an independent model that tested the metadata service.
- **Symptom.** `ls` ran for over 65 s while 32 mounts renamed files out of the directory.
- **Cause.** Each attempt waited for one intent and started over, by when the next had arrived.
- **Fix.** That of [the partial pages](metadata-2-small-listing-not-atomic.md). The slowest of 172 listings then took 0.75 s, at a load
  average of 200.
- **Test.** `TestStreamOfRenamesDoesNotStarveAListing`
