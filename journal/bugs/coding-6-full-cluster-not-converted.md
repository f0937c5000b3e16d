# Coding could not free a full cluster

- **Found by** an independent model that tested erasure coding.
- **Symptom:** after `ENOSPC`, `coding enable` converted nothing, and no command said why.
- **Cause:** a conversion needs space on all 11 owners before any copy is dropped. Six of 12 nodes had less than one fragment's worth.
- **Fix:** a fragment may use half of the store's reserve, and three quarters if that store has the copy which it replaces. Near that limit blocks are converted one at a
  time, so that incomplete stripes do not take the rest. `coding status` and `status` say when nodes lack space, also for the conversion back.
- **Rejected:** opening the reserve only to the nodes with a copy. That converts nothing once four owners of each stripe are full.
- **Cost:** a full node with a configured `capacity` can exceed it by part of a segment while it compacts.
- **Tests:** `TestConversionUsesTheReserveOfFullNodes`, `TestStatusNamesNodeThatLacksSpaceForConversion`.
