# An overwriter whose merge starved discarded the other saves (merges-6)

- **Found by** an independent model that tested the merge.
- **Symptom:** a large disjoint save was overtaken for 140 s, and then replaced 25,000 confirmed records of another mount.
- **Cause:** the end of its attempts counted as an overlap, after which an overwriter wins.
- **Fix:** that end is an error of its own, and history keeps the bytes. The starvation remains: each attempt builds its draft again.
- **Cost:** such a save gives `EIO`.
- **Test:** `TestOverwriterWhoseMergesAreOvertakenReplacesNothing`.

## Options against the starvation (not built)

- A client could add the later saves to its draft instead of building it again. Each attempt still reads both block lists, so frequent saves overtake it.
- The shard could do that in the last commit, as it does for fills. Old and new servers would apply that entry differently, so it needs a format.
- Saving in batches would publish parts of one save.
