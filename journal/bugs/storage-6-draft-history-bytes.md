# storage-6: history of large saves was counted as almost nothing

**Found by:** an independent model that tested storage and garbage collection.

**Symptom:** A project that rewrote a file of 16,400 extents kept 160 MiB of history, while another project lost all of its own.

**Cause:** `estimateUnsharedBytes` took the extents that came through drafts as inherited from the replaced version.

**Fix:** From format 3, each draft stores a summary of the commits that made it, and the estimate uses the sum.

**Cost:** Format 3.

**Test:** `TestRewriteThroughDraftsCountsTheWholeReplacedVersion`.
