# One stale `stat` after a pause of the mount (not reproduced)

- **Found by:** one run of `TestStatAfterAPauseOfTheMountSeesAFinishedChmod`, at a load average of 200.
- **Attempt:** 24 runs, 8 at once, at a load average of about 70, all passed.
- **Possible cause, from reading `recordReply`:** Thread B sends a LOOKUP. Thread A then stores an old reply, so the kernel will discard
  B's. A sends another LOOKUP and gets the new ctime, without contention, but is descheduled before it stores that. B's handler runs
  last and finds an unchanged ctime, so it invalidates nothing, and B reads A's old attributes.
- **Fix:** Also set `hasOutdatedReply` when contention begins and the previous reply has changed the ctime.
- **Test:** `TestReplyAfterAnotherThreadsNewCtimeNeedsAnInvalidation` replays that order of replies. It was never seen again on a running mount.
