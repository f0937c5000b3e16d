# full-disk-upgrade: a disk that filled under 0.4.0 prevents the start

- **Found by:** an independent model that tested operations.
- **Symptom:** The storage node does not start, as under 0.4.0.
- **Cause:** The index must write at the start, and 0.4.0 leaves no `RESERVE` file to release.
- **Fix:** On such a disk, the start deletes `PROBE`, and Pebble's options and obsolete manifests. `PROBE` alone was not sufficient.
- **Still open:** That frees only a few pages, so a larger manifest may not fit, and the flush of many deletions waits for free space.
  Discarding the index failed too: with 20,000 blocks, its rebuild took the freed space.
  A model that tested the fix also saw a start fail after a killed one, when another program had taken the freed pages (probes-5).
- **Cost:** None.
- **Test:** `TestStoreOpensOnAFullDiskWithoutAReserveFile`. Its deletion is an expected failure.
