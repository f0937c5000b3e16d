# limits-7: the close of a sparse file got its mount OOM-killed

- **Found by** an independent model that tested limits.
- **Symptom.** `close` after 250,000 writes of 16 bytes, 4 MiB apart, took a mount beyond its limit of 1 GiB.
- **Cause.** Each sealed buffer started a goroutine, which then waited for one of 256 upload slots. The budget charged it 512 bytes, a fraction of its stack.
- **Fix.** Each user has a queue of uploads and at most 256 workers. A queue per writer was rejected, because many writers would multiply the workers.
  The reproduction now peaks at 680 MiB, of which 333 MiB precede the close (one run).
- **Cost.** One uncontended mutex per block. The extents of unsaved writes still have no bound.
- **Test.** `TestWaitingUploadsNeedNoGoroutines`.
