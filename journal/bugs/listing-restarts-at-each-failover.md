# A listing of a split directory does not finish while leaders keep changing

**Found by** a full-size wave in which a metadata node was killed and others were starved. **Symptom:** a `readdir` of the run directory took 29.6 s. A `rename` took 28.4 s
and an `open` 24.4 s, probably behind the kernel's lock of that directory. Leaders changed about every 2 s meanwhile.

**Cause**, inferred from the logs and the code, and not reproduced on a cluster: a new leader has no change log, so the mount lists that partition again. After three such
rounds, on any partitions, it stopped updating its copy and listed the whole directory. That takes two rounds of calls to all partitions for each page, and starts again at each change of leader.

**Fix:** the bound of three is per partition. An update still needs two rounds without a change of leader. A mount without a copy has [its own fix](long-listing-at-full-size.md).

**Test:** `TestListingSurvivesSuccessiveFailoversOfItsPartitions`.
