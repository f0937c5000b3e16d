# An `O_RDWR` reader does not reach the end of a busy log

- **Found by** an independent model that tested the fixes of open files.
- **Symptom.** Beside four loggers with one line per 4 ms each, a read to the end lasted until they stopped. Release 0.4.0 returned at once,
  without their unsaved lines.
- **Cause.** Since the fix of programs-1, each read at the end saves the appenders, and new lines arrive during those commits.
- **Fix.** Such a read pauses the file's new direct appends until a read returns no bytes, or until 25 ms pass without a read.
  Undoing the fix of programs-1, or reporting the end early, would lose lines at a rotation.
- **Regression.** Appends that alternated with reads waited 25 ms each. The pause now outlasts a read only if an append arrived during it
  (`TestAppendAfterAReadIsNotDelayed`). In one run each on a loaded machine, pairs per second went from 118 to 25, and back to 103.
- **Second regression.** The change to one working copy for all appenders dropped the wait, and the test's single pass still ended by chance.
  logrotate's `copytruncate` then read until another mount's save ended its growth, and discarded that save in 5 of 6 rotations. The test now
  counts the reads of 30 passes.
- **Cost.** Those appends wait for the read's commits, up to 2 s per read.
- **Test.** `TestOpenBugsBesideAppenders/ReadWriteOpenReachesTheEndOfABusyLog`
