# Overdue calls poll a silent node

- **Found by** a review of the journal.
- **Symptom.** With 2,540 clients in one process, 6 s of load took 30 s ([overload.md](../overload.md)). That run was not repeated, because
  it needs an idle machine. The polling is reproduced.
- **Cause.** Each overdue call wakes up every 50 to 100 ms to decide whether to probe another replica.
- **Fix.** A group's overdue calls queue. Only the first has a timer, which ends at the time of the next probe. An answer of a leader
  releases all. So a call wakes up to probe, at most twice a second per group after 8 s, and no longer to find that it may not.
- **Wrong guess.** A first version slept 50 ms in each turn, which delayed the first probe. An existing test showed that.
- **Cost.** Probes follow their interval exactly, so they are slightly more frequent. The gain for the 2,540 clients is not measured.
- **Test.** `TestOverdueCallsShareTheirPolling`
