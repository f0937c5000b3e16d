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
