# `TestContract/Mount/SaveKeepsReportedTimes` failed under load

- **Found by** a run of the test suite.
- **Symptom:** both times of a file moved by 4 ms after `fstat` had reported them.
- **Cause:** the test. Its first round closed a read-only descriptor on the second mount, and the kernel does not wait for RELEASE. If that request arrived after the second round's write, the old version had been open since the write, and the save correctly took the time of its commit. FLUSH cannot end a read, because a duplicate or a mapping may remain.
- **Fix:** the test compares the same times through a write-only open. With the second mount sharing one CPU with a busy loop, 69 of 1,412 trials moved the times before, the ten that were printed all in the second round, and 0 of 1,241 after.
- **Test:** the test itself.
