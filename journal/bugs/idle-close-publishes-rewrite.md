# After `sendfile`, an idle open's `close` saved another open's unfinished rewrite

- **Found by** an independent model that tested the mount, as a lead.
- **Symptom:** one `O_RDWR` open was the source of `sendfile`, and another wrote half of the file. The `close` of the first, or of any later
  `O_RDWR` open, published that half.
- **Cause:** a read of pages makes those opens share a working copy (exception 2), and each close saved it.
- **Fix:** a close saves nothing if all unsaved changes are writes through other handles that are still open. `fsync` still saves them. So
  does a close after a lock, in a database, or beside unsaved stores, which may be the closer's own.
- **Test:** `TestDivergedHandles/IdleCloseAfterSendfilePublishesNoRewrite`.
- **Remains** (leases-7): the close still saves after a refused lock call, or if the rewrite has pending times. The expected failure is
  `TestMappedWorkers/IdleCloseBesidePendingTimes`.
