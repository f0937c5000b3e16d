# The saves of killed jobs

In 0.5.0 a killed process exited within seconds, and its save continued through an outage. The restarted job could then get those bytes in the
middle of its own output. Announcements, waits in `stat` and `open`, and records in `/dev/shm` each closed one path to that
([record-1](bugs/record-1-delayed-append.md)), but `fstat` and Go clients could not wait.

| Option | Outcome |
| --- | --- |
| More waits | A reader with an earlier descriptor always remains |
| The exit waits for the commit | An outage makes jobs unkillable |
| Cancel the save at the kill | A commit that was sent cannot be cancelled while the shard is unreachable. A change of leader would lose the last output |
| **The exit waits for the commit or a deadline, and later saves go into history** | Chosen |

## The deadline

It is 15 s, because the longest measured change of leader takes 9.4 s. The kill can follow the commit, so every commit of a mount
has a deadline. A living writer sends a refused commit again with twice the time, up to 60 s. That adds one field and no round trip.
The first attempt of a save no longer has to be conditional.

The shard compares the deadline with the time of the log entry, so all replicas agree. The exit waits 2 s longer if a commit is in flight, for the
difference between cluster times. A shard whose cluster time is further behind the mount's can accept a commit after the exit.
That takes a step back of the cluster time, or a node that has missed a step forward. A deadline from the shard's last reported time (K28) was examined and not built: it
misses a step after the commit was sent, and a new leader with another time. A complete fix needs a deadline on the monotonic clock of each leader to which the commit is sent.

That comparison is not sufficient. An entry can be logged in time and applied late, and a read would meanwhile return the old size. The leader
therefore refuses reads of a file whose logged commit is overdue, and the client repeats them. A new leader applies such entries before it serves.

All files of a process have one deadline on a mount, or an exit with 100 files would take 25 minutes. Their saves start together.

## Shared working copies

- Appends have no offsets yet, so the mount saves the copy to history, resets it and appends the bytes of the living processes again.
- A parent that shares the descriptor has already moved past the child's bytes. Removing them would leave zeros, and failing the descriptor
  would end a job's log because one tool timed out. So the parent's next write or save keeps them. That is its save, not the killed child's.
- Other positional changes cannot be separated. Committing them later would break the rule, so the copy fails. That also deleted the search
  of `/proc` for living mappings.

## Databases with shared memory

An independent model killed SQLite writers during three outages of 21 s. In WAL mode with `synchronous` at `NORMAL` or `OFF`, 2 of 8 databases became
malformed, and the other 6 lost between 1 and 34 confirmed transactions. The mount had abandoned frames of the log to which the index still referred.

Failing all files of the database together would still lose transactions that a local disk keeps. So these working copies have no commit limit: the
claim already excludes a successor on another mount, and one on the same mount shares them. The same run then lost nothing. PostgreSQL recovers
from its log after any kill, and keeps the deadline. It lost none of 633 transactions.

## Mappings without a descriptor

Their exit sends no FLUSH, so nothing can delay it. Lookups wait for that save instead, until the deadline if the mount has seen the kill. The exit status
from a pidfd needed Linux 6.15, and is no longer used. On older kernels a parent can reap the process before its writeback arrives. Lookups then wait for
the save, which costs time and gives no wrong answer.

## Measurements

Eight jobs were killed and resumed on a random mount for 110 s, through five pauses of metadata or storage nodes that lasted 6 to 20 s. Of 323 exits,
31 waited over 14 s, and the longest 17.5 s. No output had a gap or duplicate, and a living appender of their common log lost none of 10,139 lines.
0.5.0 also passed, with a longest exit of 5.7 s, because these jobs resume after a `stat` by name. That difference is the cost of the rule.

Since appenders share a working copy, a living one waits while a killed one's save waits out an outage. Through outages of 66 s in 120 s it wrote
2,509 lines and lost none, while a writer with a private copy wrote 5,816.
