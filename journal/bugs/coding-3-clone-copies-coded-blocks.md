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

## Clones during a rack's outage

In the test of a rack's outage, clones of all 110 coded files filled the cluster. Five runs gave `ENOSPC` after 36 to 204 s in all, and in a sixth one clone was still
waiting after 4 minutes.

- **Cause of the wait:** with three domains left and one of them full, most candidates still had space, so a put did not count as refused. It retried until its
  timeout. It now ends once the map shows that the cluster is full and that no history is being freed.
- **Fix of the filling:** `clone` and `restore` mark the context of their stamps. If such a stamp must copy a coded block, a node that is 80% full refuses the put
  of a [large clone](#small-restores-above-80). The clone fails at once, and saves continue. History is discarded only from 85%. The usage in the map lags, so the node decides.
  The stamps of a save and of `copy_file_range` are not limited, because a refusal would fail programs that work today.
- **Cost:** a large clone or restore that would have fitted between 80% and 100%, at the price of history, now fails until the nodes return. Nodes of 0.6.0 ignore the limit.
- **Still open:** copies pass those clones. Nine nodes cannot hold ten fragments on distinct nodes, and [nothing smaller than three copies](../spare-space-of-stripes.md)
  then survives two further failures. The subtest `clones of all stripes` is the expected failure, and asserts that saves still succeed.
- **Tests:** that subtest, and `TestPutDoesNotWaitForAFullRackThatNothingFrees`.

## Small restores above 80%

- **Found by** a model tester of that fix. At 81% use with two of 12 nodes killed, 7 of 8 restores and clones of a 1 MiB file gave `ENOSPC`, and an 8 MiB save succeeded.
- **Cause:** the node's limit ignored the size of the clone.
- **Fix:** each clone or restore sums the blocks that it has had to copy, and a put names the mean share of one node. Above 80%, the node refuses once that exceeds a tenth of its
  free space less one block. The tester's eight commands pass. Many small clones can use the space as saves do, except for that remainder.
- **Rejected:** a higher fixed limit, because a cluster whose history is trimmed stays at 85%, and a large clone would discard all history below the limit. A budget per node,
  because one large clone would exhaust it for everybody.
- **Test:** `TestNodeRefusesOnlyClonesThatEndangerItsFreeSpace`. The sum over the files of one clone has no test.
