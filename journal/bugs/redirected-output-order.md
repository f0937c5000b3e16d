# `command >> log 2>> log` reordered its lines

- **Found by** an independent model that tested common workloads.
- **Cause.** Each open's appends were added in one piece, at its save.
- **Fix.** An append first saves those of the other opens by the same process. It does not beside a writer without `O_APPEND`, or after
  another saved change: random sequences showed losses in both cases.
- **Cost.** 1,000 alternating lines took 5.2 s instead of 0.14 s, at a load average of 134. Such a write waits out a storage outage.
- **Test.** `TestSizeChangesBesideOtherOpens/RedirectedOutputsKeepTheirOrder`.
