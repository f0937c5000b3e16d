# The outage of one rack filled a coded cluster

- **Found by** an independent model that tested erasure coding.
- **Symptom:** at 47% use, the loss of one of four racks gave `ENOSPC` within seconds, and all history was discarded.
- **Cause:** repair made three full copies of every stripe with fewer than ten fragments, whatever the space.
- **Fix:** it does so only while all owners of the copies are below 60%. See [spare space](../spare-space-of-stripes.md).
- **Cost:** in a fuller cluster, such a block survives one further failure or none, until nodes return or are added.
- **Tests:** `TestRepairMakesCopiesOfStripeOnlyIfAllOwnersHaveSpareSpace`, `TestRackOutageFailsNoCallWithCopiesOrStripes`.
