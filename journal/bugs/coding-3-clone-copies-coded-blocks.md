# With one node down, a clone of coded files stored three copies

- **Found by** an independent model that tested erasure coding.
- **Symptom:** the clone filled a cluster that was 47% used, and failed. Also, `cp` of a coded file made the nodes read 21 times its size.
- **Cause:** the stamp of a stripe needed all 11 owners, and the client answered a refused or slow stamp with a get and a put. Three nodes each had
  the stripe reread, which is 4.2 times the block. `CheckCopies` never counted a stripe, so a save repeated that stamp up to four times.
- **Fix:** ten fragments count, for stamps and for `CheckCopies`. With [fewer](../spare-space-of-stripes.md), the client still puts copies.
  A stamp builds the fragments that a rebalancing has not moved yet, and leaves absent owners to repair. A client whose stamp was slow waits for one holder before it copies.
- **Cost:** one more round trip per stamp of a stripe. A stamp waits up to 10 s for a hung owner. `StampRequest.is_stripe_only` needs format 8.
- **Tests:** `TestStampCountsTenFragmentsAndRepairReachesTheEleventh`, `TestStampOfUnsafeStripeAsksForCopies`,
  `TestStampBuildsFragmentsThatRepairHasNotMoved`, `TestB1CheckCountsTenFragmentsAsThreeCopies`, `TestStampAsksOneHolderOfStripeBeforeItPutsCopies`,
  `TestCloneOfCodedFilesMakesNoCopyWithoutOneNode`.

In the test of a rack's outage, clones of all 110 coded files fill the cluster. Five runs gave `ENOSPC` after 36 to 204 s in all. In a sixth, one clone was still
in `retryDuringOutage` after 4 minutes; the cause was not examined. The subtest `clones of all stripes` is the expected failure.

Not built: a put that the node refuses above 80% of its space, for the stamps of clones and restores only. The clone would then fail early and leave room for
saves. It needs a field of `PutRequest`, because the usage in the map lags, and a way to tell those stamps from a save's, whose refusal would lose data.
