# A trailer after a header update discarded the body that a tool had saved

- **Found by** an independent model that compared workloads with a local disk. Release 0.4.0 has the bug too.
- **Symptom:** a writer ran `dd conv=notrunc`, updated its header, and wrote a trailer at `SEEK_END`. The body was lost without an error.
- **Cause:** the update ended the hand-off, so `SEEK_END` gave the writer's own size, and the trailer overlapped the tool's range.
- **Fix:** `fstat` and `SEEK_END` first merge a recipient's longer version, if the writer's save would merge it too. They commit nothing.
- **Rejected:** moving the writer at each write. One that continues a rewrite at its own offset would then save a mix.
- **Limit:** a descriptor with a shared mapping does not merge, because its reads also ask for the size. Its save then gives `EIO`, and the body stays.
  Other descriptors that use the page cache merge.
- **Cost:** none.
- **Test:** `TestTrailerAfterAHeaderUpdateFollowsTheBodyOfATool`.
