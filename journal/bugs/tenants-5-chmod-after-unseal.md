# After `unseal`, a `chmod` of a subdirectory was not enforced

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** A user whose working directory was the sealed top directory read and overwrote files in a subdirectory that had become private since.
- **Cause:** The kernel's cached entries skip the LOOKUPs that check search permission. Only new names gave `ESTALE` after the unseal: an open, a
  truncation, an unlink, a rename or a link checked only its own inode.
- **Fix:** The nodes below the root of an ended seal refuse those calls with `ESTALE`. LOOKUPs return new nodes, and a node never gets a second seal.
  A node that has a handle or a bind mount from before the seal is not cached.
- **Cost:** A process inside an unsealed tree can no longer open a cached name. Files lose their cached pages at an unseal.
- **Test:** `TestSealedTree/testUnsealedTreeEnforcesNewModes`.
