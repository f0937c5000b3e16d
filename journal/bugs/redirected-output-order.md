# `command >> log 2>> log` reorders its lines

- **Found by** an independent model that tested common workloads.
- **Cause.** Each open's appends are added in one piece, at its save.
- **Fix.** A mount's appenders share one working copy ([appends](../appends.md)).
- **Failed attempt.** An append first saved those of the other opens by the same process. 1,000 alternating lines took 5.2 s instead of
  0.14 s, and the order was still wrong after another mount's append or a rotation. It is reverted, because an independent model that
  tested it found three worse bugs:
  - During a storage pause, the second request of a large append waited for that save, and the append was split (loggers-1).
  - If the mount's session expired during that save, the descriptor lost its lines and gave `EIO` from then on (loggers-2).
  - A third appender's unsaved truncation replaced the saved append (loggers-3).
- **Test.** In `TestSizeChangesBesideOtherOpens`: `RedirectedOutputsKeepTheirOrder`, and
  `AppendsAfterTwoTruncationsAreKept` for loggers-3.
