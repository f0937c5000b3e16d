# `close` returned before the save of a shared descriptor

- **Found by** an independent model that tested the mount.
- **Symptom:** in `(a & b & wait) >> log`, the second child's `close` returned 0 at once, even with all storage nodes paused.
- **Cause:** a save cleared the handle's list of writers when it began. The second closer then counted as a process that had not written.
- **Fix:** the working copy records its writers under its mutex, and only a successful commit or a discard clears them (`openfile/writers.go`).
- **Cost:** one `tgkill` call per write, to find the process of the thread.
- **Test:** `TestSharedDescriptor/EveryWriterWaitsForTheSharedSave`.
