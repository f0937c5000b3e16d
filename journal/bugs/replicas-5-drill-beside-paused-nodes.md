# replicas-5: a refused drill wins while the working metadata nodes are paused

- **Found by:** an independent model that tested the fix of [replicas-2](replicas-2-unfinished-drill.md).
- **Symptom:** With all working metadata nodes paused for 3 s, starting mounts had an empty root, and starting storage nodes exited.
- **Cause:** A drill whose restore has not begun looks like a cluster that was never restored. Its answer shortens the wait in `selectHeader` to 1 s.
- **Fix:** While at most half of its addresses answer, a storage node or mount does not bind to a cluster that has no storage node or an unfinished restore.
- **Rejected:** Always requiring a majority. A cluster that was restored on fewer nodes would not start. A completed drill therefore remains part of [runbooks-4](runbooks-4-lost-metadata-returns.md).
- **Cost:** The first storage node of a new cluster needs answers from most of its `meta_addresses`.
- **Test:** `TestStorageNodeBesideAnUnfinishedTrialRestoreWaitsForPausedMetadataNodes`.
