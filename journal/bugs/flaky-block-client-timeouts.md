# Tests of the block client's hedges failed on a loaded machine

- **Found by** intermittent failures of `TestPutUsesSparesBeforeTheUnacknowledgedDelay`.
- **Cause:** the tests gave a call a timeout just below the delay that it must avoid, in wall time, with TLS over loopback sockets. A starved process exceeded it.
- **Fix:** `rpctest.NewSimulatedNetwork` connects real endpoints through `net.Pipe`, so that they run under `testing/synctest`. The tests of spares, hedges,
  failure domains and restorations use it, with their former timeouts. One that retried a check for 20 s now requires the first to succeed.
- **Also:** a restoration that ended exactly at its deadline did not count as timed out. Only a simulated clock hits that instant.
- **Not moved:** `TestCongestionDoesNotMultiplyTransfers`, whose subject includes CPU starvation, and the tests of slow links, which need the kernel's TCP counters.
