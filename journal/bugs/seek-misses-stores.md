# `SEEK_DATA` and `SEEK_HOLE` missed the stores of a mapping

- **Found by** an independent model that tested the clients. Also in 0.4.0.
- **Symptom:** after a store to a hole, `SEEK_DATA` gave `ENXIO`, although `pread` returned the bytes.
- **Cause:** `fuse_lseek` writes back no page, so the working copy still had the hole.
- **Fix:** a seek that finds a hole in a mapped copy writes the pages back, and is repeated.
- **Rejected:** reporting a mapped file as all data, which would make its copies dense.
- **Cost:** such a seek drops the file's cached pages, except a [padded last one](preempted-reader-copies-padding.md), which counts as data.
- **Test:** `TestOwnMapping/SeekFindsStoresInAHole`.
