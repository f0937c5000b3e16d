# A merge restored a save that another client had replaced

- **Found by** the model test (see model-1).
- **Symptom:** two writers of one client changed `...` to `A..` and `..B`. The first saved, another client saved `XXX`, and the second saved. The file was `A.B`, where row 3 of the guarantees requires `..B`.
- **Cause:** the client merged with the newest version that it knew.
- **Fix:** a save that has missed one of its own client's first reads the file's state.
- **Second fix:** a save of another client during that very save was still replaced by the merged version. The shard now
  [merges or refuses](../parallel-writers.md) such a partial update, so the example ends as `XXX` with `EIO`.
- **Cost:** that read, unless the client has a lease.
- **Test:** `TestSaveOfAnotherClientPreventsAMerge`.
