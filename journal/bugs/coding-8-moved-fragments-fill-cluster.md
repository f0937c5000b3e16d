# With two of 12 nodes out, moved fragments filled the others

- **Found by** an independent model that tested erasure coding.
- **Symptom:** at 69% use, the ten other nodes reached 88%, and saves gave `ENOSPC`.
- **Cause:** the new stripes reassign indexes, and a surplus fragment was dropped only from a complete stripe in enough domains.
- **Fix:** a node without [spare space](../spare-space-of-stripes.md) drops it once all existing owners have theirs, and does so in the most urgent round.
  A fragment whose index has no owner stays, so no index is ever lost. Stripes are completed in batches of 64, not in pages of 1,024.
- **Cost:** none beyond the duplicates' accidental redundancy.
- **Test:** `TestMovedFragmentsOfShortStripeAreDroppedWithoutSpareSpace`.
