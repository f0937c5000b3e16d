# Leases outlasted a pause of the client's boot clock

- **Found by** a review of the manual against the brief.
- **Symptom.** If a paused virtual machine's boot clock stands still, the client resumes with leases that the leader has let expire. Shown
  with injected clocks, not with a virtual machine.
- **Cause.** Leases expired by `CLOCK_BOOTTIME` alone.
- **Fix.** The lease clock also advances by what the wall clock gains. A server whose clock stops only waits longer.
- **Cost.** One more reading of a clock. A forward step of the wall clock costs a round trip per shard.
- **Remains.** If both clocks stand still, nothing on the machine shows the pause: answers can be stale until the wall clock is corrected,
  for at most 7 s. Only a round trip per call would avoid that. The kernel's timeouts of `entry_cache` follow its own clock.
- **Tests.** `TestLeasesExpireWhileTheBootClockStandsStill`, and the expected failure `TestLeasesExpireWhileBothClocksStandStill`

## Proof of impossibility

Take two runs that are equal until a client holds a lease. In the second, its virtual machine is paused with all its clocks, the lease expires,
and another client saves. After the resume, the client's memory and every clock have the same values in both runs, and no message needs to have arrived. So a call that
sends no message gives the same answer in both, which is stale in the second. The save could wait for the client instead, but a
crashed client would then block it forever. `lease_duration = "0s"` makes every call send a message.

Checked by a second model.
