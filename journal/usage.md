# Usage reports

`du` reads every block list, and `find` through a mount would take a day for 400 million files.

| Option | Assessment |
| --- | --- |
| Recursive counters | Each save would update its ancestors, which recreates the hot directory |
| A scan of the shards' tables | Files have no parent pointer, so it needs an external join |
| **A nightly walk that stores sums** | Chosen. It reads only listings |

A directory gets a row by its number of files alone, because that decides how long a walk takes. Each row has the totals of its
subdirectories, or a query of a directory with a thousand small ones would walk them all. Rows are indexed by inode, not by path, so they
survive a rename. The report is an ordinary file, which backups and permissions already cover.

One process scans everything. At its default rate, four billion files would take 22 hours.
