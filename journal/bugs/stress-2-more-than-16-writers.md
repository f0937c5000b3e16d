# With over 16 writers of one descriptor, any helper process published half a file

- **Found by** an independent model that tested the limits under load.
- **Symptom:** 17 forked workers wrote an inherited descriptor, the job ran `/bin/true`, and other mounts read the unfinished output.
- **Cause:** the list of writers had 16 entries, beyond which every closer counted as a writer. The list for the check of lost locks had the same bound.
- **Fix:** one set without a bound replaces both lists. Each save clears it, and a writer's exit causes a save.
- **Test:** `TestSharedDescriptor/HelperPublishesNothingAfterManyWriters`.
