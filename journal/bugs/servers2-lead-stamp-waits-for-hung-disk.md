# The stamp of a stripe waited two minutes for a hung disk

- **Found by** an independent model that timed snapshot restores with a hung disk on one owner: 39 s, against 18 s in 0.6.0, in one noisy run.
- **Cause:** the fix of coding-3 removed the 10 s timeout of `StampStripes`. A node with a hung disk answers the query from its index, and its reread then had the two minutes of a repair.
- **Fix:** the reread has its own timeout of 10 s. One timeout for all steps would let a paused node's query consume it.
- **Cost:** if two owners need more than 10 s for a reread, the client puts three copies, as in 0.6.0.
- **Test:** `TestStampOfStripeDoesNotWaitForHungReread`.
