# A client that was starved of CPU waited for disks that it knew to be hung

- **Found by** the developers: fault tests of `blockclient` failed at load averages above 250.
- **Symptom.** On two cores with 150 busy loops, `TestCallsPassTwoHungDisksBeforeTheStallDelay` failed in 4 of 7 runs, and
  `TestPutUsesSparesBeforeTheStallDelay` in 1 of 7. The two tests of congestion never failed.
- **Causes.** Handshakes and starvation made the first acknowledgements take 2 s. An attempt was not hedged before three times that, even on a
  node that other calls had found hung. The tests also set a limit in wall time on delays that exclude starvation by design.
- **Fix.** An attempt on a hung node is late after 1.1 s, whatever the latencies. The tests count time as the client does, and allow 3.8 s
  instead of 4 s. Then 8 of 8 runs of the puts and stamps passed.
- **Wrong guess.** That only the tests were wrong. With the new limit alone, 4 of 4 runs failed.
- **Failed attempt.** Excluding starvation from latencies too passed 21 of 21 cases under the race detector, but made 278 attempts on slow
  nodes, where 240 are necessary and 269 allowed.
- **Cost.** None measured: 253 to 255 attempts under congestion, as before.
- **Remains.** If every first acknowledgement takes over about 1.5 s, no call makes a trial in time, so no node is known to be hung. Under the race
  detector, with 24 to 70 busy loops on two cores of a loaded machine, 10 of 38 cases failed.
- **Test.** `TestSlowAcknowledgementsDoNotProlongTheWaitForAHungNode`, and the expected failure `TestCPUStarvationDoesNotDelayTheFirstTrial`
