# After `node declare-lost`, calls on an old mount blocked for several timeouts

- **Found by:** an independent model that tested the loss of metadata majorities, as a lead. It recurred in 1 of 16 recoveries.
- **Symptom:** Saves on a mount that the cluster had refused took over 25 s to fail, with a timeout of 8 s.
- **Cause:** A refused client closes its connections, so the cancellation of a mutation in flight never ended. Each later
  request for that shard waited a whole timeout for it.
- **Fix:** With a closed pool, a call that must follow a cancellation or a queued unlock fails at once.
- **Cost:** None.
- **Test:** `TestCallsDoNotWaitForACancellationOnceThePoolIsClosed`.
