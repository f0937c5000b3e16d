# A cap on bytes failed the read of a sibling open

- **Found by** reading.
- **Symptom.** Two read-write opens of one process read the same page under a cap on bytes. One read gave `EIO`, and a page fault would give `SIGBUS`.
- **Cause.** The second READ waits for the eviction of the page that the first has locked. That wait had a timeout of 5 s against deadlocks, and counted the
  first READ's wait for the cap. Five other waits for the kernel's locks had the same timeout, and an outage had the same effect.
- **Fix.** These timeouts count only the time in which no read, edit or save of the file is running.
- **Cost.** A real deadlock ends later while other calls keep the file busy.
- **Test.** `TestCapOnBytesFailsNoReadOfASiblingOpen`.
