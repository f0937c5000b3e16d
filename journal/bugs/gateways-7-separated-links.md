# A migration kept separated hard links joined (gateways-7, reports-8)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `put --update --verify` exited with 0, and two separate files shared one inode, owner and mode.
- **Cause:** each source kept the destination inode, whose link count was no higher than its own.
- **Fix:** every worker records which source each linked destination belongs to. The first pass changes no attribute of such an inode. If it finds two
  sources, or a change to make, a second pass completes those files.
- **Cost:** each worker looks up the destination of every linked name, and walks the tree again if a linked file has new attributes.
- **Test:** `TestMigration/SeparatedLinks`.
