# `close` succeeded although earlier uploads had lost copies

- **Found by** an independent model that tested the core.
- **Symptom:** two disks were lost while a file was open. `close` returned at once, and one more lost disk lost the file.
- **Cause:** a save relied on the acknowledgements of its puts, however old they were.
- **Fix:** a save asks the nodes' indexes for every block that was acknowledged before it began, or over a second ago. It copies those that fewer than three nodes show.
- **Rejected:** stamping every block again, because a stamp rereads the block. Comparing the acknowledging nodes with the map misses the 15 s before a node counts as down.
- **Cost:** one more round trip to the owners of such blocks, and up to 4 s if one has just stopped answering. After a failure, `close` copies the affected blocks, or waits for a third node.
- **Test:** `TestSaveRestoresTheCopiesOfEarlierUploads`.
