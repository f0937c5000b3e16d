# operator-1: `status --wait` passed on the heartbeat of a stopped process

**Found by:** an independent model that tested the operator's tools.

**Symptom:** A rolling disk replacement, gated on `status --wait`, passed every gate within 0.06 s and lost 23 of 200 files.

**Cause:** A node counts as up, with its last report, for 5 s after its last heartbeat.

**Fix:** Before the leader returns a status without an error to `vulcan status`, it waits until every node that counts as up has
sent two more heartbeats, or no longer counts as up. One is not enough, because it may have been in flight. An echoed nonce would
be faster, but nodes of 0.4.0 would not echo it during a rolling upgrade. A leader of 0.4.0 still has the fault, so the upgrade
steps include a pause.

The first attempt compared the times with `<`, and failed its test: the leader's clock advances in ticks.

**Cost:** A healthy `vulcan status` takes 1 to 2 s.

**Test:** `TestStatusDoesNotPassOnTheLastHeartbeatOfAStoppedNode`.
