# A truncation failed in a full cluster

- **Found by** an independent model that tested storage.
- **Symptom:** `ftruncate` to a smaller size, or a punched hole, gave `ENOSPC` at `close`, and the file kept its size.
- **Cause:** trimming and compaction wrote into the ordinary buffers, whose failed upload fails the working copy.
- **Fix:** such a rewrite uploads its block first, and enters the working copy only after that has succeeded (`filedata/rewrite.go`).
- **Rejected:** only skipping rewrites in a full cluster. The map lags the nodes, and one full rack refuses puts too.
- **Cost:** the rewrites of one save are uploaded one after another.
- **Test:** `TestRefusedRewriteFailsNoSave`.
