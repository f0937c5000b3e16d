# The save of a disjoint writer gave `ESTALE` after garbage collection

- **Found by** an independent model that tested storage.
- **Symptom:** `fsync` and `close` failed, and the writes were lost.
- **Cause:** the save merged onto a local writer's version, which another mount had replaced and the shard had reclaimed.
- **Fix:** the merge reads the current state and decides again. With a save of another mount in between, the last save wins.
- **Cost:** one read of the inode in that case.
- **Test:** `TestWritersSurviveTheCollectionOfARememberedVersion/DisjointWriter`.
