# After a reload, a repeated open moved to the successor and gave ESTALE

- **Found by** `TestClosedDatabaseStaysInOneProcessAfterAReload`, which failed once in a full run of the suite. With 30 runs at a time it failed in 11 of 50,
  and in 12 of 50 on 40127d9b.
- **Cause,** from a trace of the lookups and opens. The predecessor answered an OPEN with `ESTALE`, so that the kernel repeats it on another node. The repetition sends
  two LOOKUPs, and between them the kernel forgets both nodes of the file. If that was the last file of a kept directory, the directory moved to the successor.
  That process took the open for a first attempt, and answered `ESTALE` again, which the kernel returns to the caller.
- **Fix.** A directory stays with the predecessor while a thread repeats an open in it. Accepting only that file was rejected, because its neighbours would
  move to the successor and split the database.
- **Test.** The same, unchanged: 0 failures in 120 runs, 30 at a time. No independent model has tried the fix.
- **Cost.** A thread that is killed during the repetition keeps the directory until its state expires, after 5 idle minutes.

## Another failure of that run

`TestG4NewLeaderContinuesTheTimerOfAnIdleSession` looks for the leader with single calls, and accepted only `NotLeader` from the others. One call got `Unavailable`
("context canceled"), probably because its leader's term ended. The search now continues after that error too, as clients do. Its assertions are unchanged.

## The same for any file (clients4-1)

- **Found by** a model tester, also on 0.6.0: jobs that run `echo x >> log; cat log` got `ESTALE` from a writable open, 30 to 90 ms after a reload.
- **Cause,** from the tester's trace. Only the process that refuses an OPEN knows that the next LOOKUP is the kernel's one repetition. Meanwhile a reader's LOOKUP had moved the file to the successor,
  which refused the open again.
- **Fix.** Before the successor answers an open's LOOKUP of a file that a running predecessor may have, it takes over that thread's repetition (`adoptRetry`).
  Assuming a refusal after each forwarded OPEN would need no call, but could give a database's open the wrong kind of node.
- **Result.** 1 failed open in 203 reloads, half a second apart, against 43 in 208. That one was `O_RDWR`, and its cause was not traced. By reading, a repetition is still lost if it
  reaches another predecessor, if its predecessor exits first, or if that is of 0.6.0.
- **Test.** `TestAppendersOpenLogsThroughReloads`: 40 of 40 runs passed, 20 at a time. Without the fix 7 of 10 failed.
- **Cost.** One local call per such LOOKUP, while the predecessor runs.
- **Another tester's load** of locked writes beside paused metadata nodes gave `ESTALE` 3 times in 224 reloads before the fix, and never in 414 after it.
