# storage-18: the scrub exceeded its period

**Found by:** an independent model that tested storage and garbage collection.

**Symptom:** With `scrub_period` at 30 s, damaged blocks were found after 59 s.

**Cause:** A pass took the whole period, a pause followed, and each pass starts at a random segment.

**Fix:** Two passes and the pause fit into the period, which holds for any order. A fixed starting segment, as proposed, is not
enough: puts and deletions move a block within the pass. Compaction verifies the blocks that it relocates, because the current
pass omits them.

**Cost:** The scrub of a large disk reads twice as fast.

**Test:** `TestFirstBlockOfAPassIsRereadWithinThePeriodAsLastOfTheNext` checks the rate. It cannot run on the old code, which had
no such function; the old rate gives twice the period plus the pause.
