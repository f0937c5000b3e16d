# `stat` counted the links of calls that failed

- **Found by** an independent model that tested the metadata service.
- **Symptom.** While four mounts raced to create one link, 1.5% of the calls gave a count of 3 to 5.
- **Cause.** After one wait, a read ignored the inode's intents, and the stored count includes undecided links.
- **Fix.** `stat` waits for an instant without intents, [as a listing does](metadata-2-small-listing-not-atomic.md). No mutation of a
  directory is staged while such a read waits.
- **Rejected.** Subtracting the intents gives too low a count if a committed link is unresolved and a later unlink is resolved.
- **Cost.** `stat` of an inode with a stream of transactions takes one further commit, and delays those that arrive meanwhile.
- **Test.** `TestStatCountsNoLinkThatFails`
