# A client that was starved of CPU waited for disks that it knew to be hung

- **Found by** the developers: fault tests of `blockclient` failed at load averages above 250.
- **Symptom.** On two cores with 150 busy loops, `TestCallsPassTwoHungDisksBeforeTheStallDelay` failed in 4 of 7 runs, and
  `TestPutUsesSparesBeforeTheStallDelay` in 1 of 7. The two tests of congestion never failed.
- **Causes.** Handshakes and starvation made the first acknowledgements take 2 s. An attempt was not hedged before three times that, even on a
  node that other calls had found hung. The tests also set a limit in wall time on delays that exclude starvation by design.
- **Fix.** An attempt on a hung node is late after 1.1 s, whatever the latencies. A latency above 0.37 s counts as at most twice the time
  that the client observed. With 40 busy loops on the two cores of the tests, under the race detector, 18 of 18 cases then passed in wall time.
- **Wrong guess.** That the tests were wrong. For a while they counted time as the client does; with that alone, 4 of 4 runs failed. They
  have their original limits again.
- **Failed attempt.** Excluding starvation from latencies too passed 21 of 21 cases under the race detector, but made 278 attempts on slow
  nodes, where 240 are necessary and 269 allowed.
- **Cost.** None measured: 256 to 260 attempts under congestion, against 255 to 263 (six runs each, load averages of 150 to 200).
- **Test.** `TestSlowAcknowledgementsDoNotProlongTheWaitForAHungNode`, `TestCPUStarvationDoesNotDelayTheFirstTrial`
- **The opposite error.** `TestSlowNodesAreNotHedgedWithoutBudget` once made 290 attempts. An attempt's age included its handshake, so a trial
  on an established connection made a slow node look hung. The age now restarts at the connection. In 48 runs on two contended cores,
  the most attempts fell from 303 to 244.
- **Again.** At a load average of 130, one case of `TestPutUsesSparesBeforeTheUnacknowledgedDelay` passed its limit of 9 s. The limits are unchanged, and
  `make test-unit` runs this package after the others. A fake clock would need in-memory connections.
