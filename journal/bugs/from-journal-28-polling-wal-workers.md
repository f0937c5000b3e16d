# from-journal-28: polling SQLite workers did not finish (not reproduced)

**Found by** the project's own notes: 100 DiskCache tasks on 4 workers did not finish in 200 s, at a load average near 200.

**Attempt.** Four processes on one mount ran 100 tasks, each of which opened the cache and incremented a counter. At load averages of 170
to 265 they finished with the right count: in 159 s on 0.4.0, and in 83 s on 0.5.0. Each ran once, so the times are no comparison.

**Result.** No hang and no wrong answer showed. The workload is slow because each lock call is a mutation on a shard. Nothing was changed.
