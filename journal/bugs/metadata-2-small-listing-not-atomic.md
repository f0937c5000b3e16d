# A listing of 8 entries had both names of a rename, or neither

- **Found by** an independent model that tested the metadata service.
- **Symptom.** 6% of the listings of a work queue were wrong while six mounts moved files out of it.
- **Cause.** After 16 intents, the shard returned the entries before the next one as a page.
- **Fix.** That escape is deleted. A read that is blocked twice registers itself, and later prepares on its directory wait until it ends
  (`txn/waiting_reads.go`).
- **Rejected.** Resolving the intents of one snapshot by their decisions, and ignoring intents that came after the read began. Neither is
  linearizable: a local change can fall between the snapshot and the decision.
- **Cost.** Renames out of a directory pause while a listing drains its intents. A transaction that the read itself waits for continues
  after about 2 s.
- **Test.** `TestStreamOfRenamesDoesNotStarveAListing`, which requires a whole page
