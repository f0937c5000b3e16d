# Saves waited repeatedly for a slow storage node (K135)

- **Found by** the wave at full size, and reproduced on one machine by an independent model.
- **Symptom.** Closes took up to 25 s, and clones up to 54 s, beside storage nodes that paused for at most 4.5 s.
- **Cause.** The check of copies, each block's stamp, its get and its put all waited for the same node, in up to four rounds.
- **Fix.** The check [replaces the late node's copy](../checks-of-copies.md) on a candidate that has just answered, and a late stamp uses that check.
- **Cost.** A surplus copy until repair deletes it.
- **Tests.** `TestSaveReplacesTheCopiesOnStalledMachines`, `TestCheckReplacesOnlyTheCopyOfASlowOrFailedNode` and `TestStampReplacesOnlyTheCopyOfASlowNode`.
