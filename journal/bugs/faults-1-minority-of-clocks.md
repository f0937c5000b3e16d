# A minority of wrong clocks set the cluster time (faults-1)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** with three of seven time servers 100 days ahead, a 4 s failure of two right ones moved the cluster time. Two years ahead, all
  certificates expired.
- **Cause:** the median covered only the servers that had answered.
- **Fix:** a server that is expected but silent counts as having the cluster time.
- **Cost:** while most time servers are down, the time is not corrected.
- **Test:** `TestFailedSourcesGiveWrongClocksNoMajority`. `TestOnlyAMajorityOfSourcesMovesTheClock` had let two of seven sources move the clock, and
  now has three sources.
