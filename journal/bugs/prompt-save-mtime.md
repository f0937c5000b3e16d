# A save within 5 s could keep an `mtime` that hides it from `make` (partly open)

- **Found by** a model that tested the caveats of the manual.
- **Symptom:** a save kept the time of its last write, although a read-write descriptor or a Go client had read the previous version after that write.
- **Cause:** only the read-only opens of mounts counted as readers.
- **Fix:** every `read` counts, and Go clients answer the shard's query.
- **Remains:** a shard cannot ask a client that has exited or has no lease on the file. Always using the time of the commit would break Samba's durable handles, and the order of an index and its data file.
- **Test:** `TestEveryReaderOfThePreviousVersionAdvancesTheMtime`, with an expected failure for a closed client.
