# A parent's `close` discarded its workers' ranges

- **Found by** an independent model that tested the fixes of concurrent writers.
- **Symptom:** a parent initialized a file and started two workers. If one opened it after the parent's next write, the saves of both were lost. No release had this bug.
- **Cause:** the fix of [saves-9](saves-9-hand-off-mixes-rewriters.md) counted the saved initialization against a worker that was no recipient.
- **Fix:** that fix is deleted.
- **Cost:** saves-9 is open again.
- **Test:** `TestWriterOrder/LateWorkerMergesWithParent`.
