# One full metadata disk gave `ENOSPC` during a transfer of leadership

- **Found by** the fault harness, whose `random` scenario reported six such errors within 30 ms.
- **Cause:** a leader takes the fullness of the emptiest majority among the nodes that it has heard from. The full node had led all
  groups, so its successor had not heard from the third. The logs fit that cause, but the failure was not repeated on a cluster.
- **Fix:** in its first 10 ticks, a leader that has not heard from every voter reports at most its own fullness.
- **Cost:** with one node down and another full, a new leader accepts growth for those ticks, which uses the full node's reserve.
- **Test:** `TestNewLeaderWaitsForUnheardVotersBeforeItReportsFullness`.
