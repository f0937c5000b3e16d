# Overdue calls poll a silent node

- **Found by** a review of the journal.
- **Symptom.** With 2,540 clients in one process, 6 s of load took 30 s ([overload.md](../overload.md)). That run was not repeated, because
  it needs an idle machine. The polling is reproduced.
- **Cause.** Each overdue call wakes up every 50 to 100 ms to decide whether to probe another replica.
- **Not fixed.** No fix was built. One polling call per group would gain little, because a client's 128 calls spread over 120 groups. One
  per node changes the timing of every failover, and needs that measurement.
- **Test.** The expected failure `TestOverdueCallsShareTheirPolling`
