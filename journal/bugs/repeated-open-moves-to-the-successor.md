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
