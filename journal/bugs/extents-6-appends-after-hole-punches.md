# Appenders that punch disjoint ranges lose records

- **Found by** an independent model that tested the fixes of open files.
- **Symptom.** Four unlocked appenders on one mount each punch their own part of a header. About half of the records are lost, without an error.
- **Cause.** By reading: appends after an unsaved punch have fixed offsets, so two such copies conflict, and the last save replaces the other.
- **Fix.** Only one appender of a mount at a time has appends with fixed offsets. Any other first saves the punches, or its appends.
  Between mounts, the save of a punch is a whole version, as before.
- **Failed attempt.** Always saving the punch. Another open could then no longer take over the appends that followed it.
- **Test.** `TestSizeChangesBesideOtherOpens/AppendsAfterDisjointHolePunches`.
