# exits-4: a resumed download repeated the bytes of a first run without `O_APPEND` (partly fixed)

- **Found by** an independent model that tested the fixes of exits and locks.
- **Cause:** only delayed appends were announced, as [record-1](record-1-delayed-append.md) describes.
- **Fix:** every orphaned change of the size is, unless it is locked or mapped. Only `O_APPEND` opens wait for it or drop it, because
  any other writer's save replaces it as a whole.
- **Later:** [resumes-4](resumes-4-slow-upload-before-resume.md) gave these saves all the waits of appends. Only the rest of record-1 remains.
- **Cost:** the save is dropped if its session expires.
- **Test:** `TestResumedJob/AppenderThatMissedADelayedRewriteDropsIt`.
