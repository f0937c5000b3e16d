# Jobs that updated a file under a lock file and exited lost updates

- **Found by** a model that tested the caveats of the manual.
- **Symptom:** 40 jobs counted to 26.
- **Cause:** the exit closed the lock file first, and an `fcntl` lock ended at that close. The manual had advice instead of a fix.
- **Fix:** the close of a locked file by an exiting process first saves every working copy that the process has written (`openfile/exit_order.go`). Its exit would make those saves anyway.
- **Rejected:** saving all files at every unlock, which publishes unfinished outputs (`TestConfirmedSaves/UnlockPublishesNoOtherFile`).
- **Cost:** one read of /proc per close of a locked file, and one scan of the open files per such exit.
- **Test:** `TestLocksEndAfterTheSavesOfAnExit/exit_lockf`.
