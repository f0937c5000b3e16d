# A rewriter's last `ftruncate` kept another writer's earlier bytes

- **Found by** `TestWritersOfOneFileMatchModel -first-seed 112`.
- **Symptom:** a writer emptied a file and wrote a prefix, another open of its client wrote beyond that, and the first called `ftruncate` with its own size.
  The saves merged, so the bytes that the call had cut remained.
- **Cause:** a truncation to the writer's own size was recorded only if the writer had missed a save. The model was right.
- **Fix:** it is recorded whenever the newest version is longer.
- **Limit:** if the saved version is no longer than that size, the call still conflicts with no unsaved write of another open.
- **Cost:** none.
- **Test:** `TestContract/*/RewritersLastTruncationCutsEarlierWrites`.
