# A garbage stripe could replace the lost copies of an upload

- **Found by** an independent model that read the fix of coding-3. It was reproduced only in a unit test.
- **Symptom:** a save could commit a block whose uploaded copies were lost, if an unreferenced stripe had the same bytes. A sweep with earlier marks then deleted that stripe.
- **Cause:** `CheckCopies` counted fragments with any stamp, and a put raises the stamps of no fragments.
- **Fix:** a node reports the lowest stamp of its fragments. They count only if it reaches the highest epoch of the client's puts and stamps. Otherwise the save stamps the stripe.
- **Rejected:** counting no fragments, because a slow clone of coded data would again repeat its stamps up to four times.
- **Cost:** one field in `Replica`. A save can repeat a stamp if its client has meanwhile written at a later epoch, or if the storage nodes run 0.6.0.
- **Test:** `TestB1CheckIgnoresStripeThatIsOlderThanThePuts`.
