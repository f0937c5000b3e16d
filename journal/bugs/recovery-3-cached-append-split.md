# Another append lands inside one cached append (open)

- **Found by** an independent model that tested recovery from faults.
- **Symptom:** with `fcntl` locks, a mapping, and `O_APPEND` from `F_SETFL`, the saved file has another record inside one `write` of 5,000 bytes, as in 0.4.0. It needs no fault.
- **Cause:** an open of a mapped file writes through the page cache, so the kernel splits its append at page boundaries. Users of `fcntl` locks share one working copy but not one kernel inode, so nothing excludes another append between those requests. `recordAppendPartLocked` sees that case and only ends `partialAppend`. An instrumented build counted it 7 times in runs with 7 split records.
- **A rarer path:** `joinLockingCopy` saves without checking `partialAppend`, which happened once in four runs.
- **Wrong guess:** that saves are the main cause. `catchUpMapping` never saved a part of an append in those runs.
- **Not explained:** in 4 of the 32 files of those runs, one appender's records were out of order. Some of its records are written by child processes through new opens.
- **State:** found just before the release. No fix was tried. An append would have to wait for another thread's `partialAppend`.
- **Test:** `TestOpenOrderingBugs/CachedAppendRacesAppendUnderRangeLocks`, an expected intermittent failure.
