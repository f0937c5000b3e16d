# connectors-10: `File.Lock` ignored its context during an outage

**Found by** an independent model that tested clients and connectors.

**Symptom.** The context ended after 1 s, and the call after `Options.Timeout`.

**Cause.** That of mount-23: a lock request to the shard cannot be cancelled.

**Fix.** The call gives `EINTR` at most 1 s after its context has ended. It continues in the background, and undoes any grant.

**Cost.** Until the outage ends, the lock may be held.

**Test.** `TestLockEndsWithItsContextDuringAnOutage`.
