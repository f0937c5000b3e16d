# A recreated directory hid the history of its predecessor

- **Found by** an independent model that tested the commands and the Go API.
- **Symptom.** After `rm -r out; mkdir out`, `out/result` had no history, and `restore out --deleted-within 1h` exited with 0 without it.
- **Cause.** A former ancestor was followed only if its name was absent.
- **Fix.** The search follows every retained directory of each ancestor. A merge reports the entries of earlier directories that the tree
  lacks as omitted deletions.
- **Rejected.** Reporting all of their entries would give exit code 3 for a day after each complete restore.
- **Cost.** A few reads for each former ancestor.
- **Test.** `TestHistoryReachesEarlierDirectoriesOfAPath`
