# After a rack had returned, the loss of another one lost coded files

- **Found by** an independent model that tested the fixes of erasure coding.
- **Symptom:** 12 nodes in 4 racks were 54% full. One rack was out until repair was idle, and returned. A second rack failed at once: 19 of 440 files
  were lost.
- **Cause:** the fix of coding-2 dropped moved fragments of a stripe that lacked domains, if their node was over 60% full. The returning nodes then
  had duplicates of the remaining indexes. No release had this.
- **Fix:** such fragments stay. To bound the space, a node over 60% builds a second fragment of a block only if the stripe needs it to approach ten
  distinct indexes on distinct nodes.
- **Cost:** in an outage, a full node can exceed 60% by those fragments.
- **Test:** `TestOutageInFullClusterKeepsTheOriginalStripe`, `TestShortStripeBuildsOnlyNeededFragmentsWithoutSpareSpace`. The latter replaces a test
  that required the drop.
