# An overwriter whose merge starved discarded the other saves (merges-6)

- **Found by** an independent model that tested the merge.
- **Symptom:** a large disjoint save was overtaken for 140 s, and then replaced 25,000 confirmed records of another mount.
- **Cause:** the end of its attempts counted as an overlap, after which an overwriter wins.
- **Fix:** that end is an error of its own, and history keeps the bytes. The starvation remains: each attempt builds its draft again.
- **Cost:** such a save gives `EIO`.
- **Test:** `TestOverwriterWhoseMergesAreOvertakenReplacesNothing`.
