# Session expiry

**Problem.** The control leader's timers stopped only without a Raft majority. When the metadata switch lost its uplink,
the leader kept its majority and expired every session: locks moved, and open files could not be saved.

## Who has failed

| Option | Result |
| --- | --- |
| The leader resigns when it receives no renewal | An idle cluster looks the same, and each new leader restarts the timers, so dead sessions would never expire |
| Stop the timers whenever no session renews | The session of the only client never expires. One mount on the metadata switch defeats it |
| Other metadata nodes relay the renewals that they redirect | Chosen, for a leader that alone is cut off. Clients of 0.3.0 already ask the other nodes, so they need no change |
| Stop the timers when no session and no storage node is heard | Chosen, for a lost uplink of any length |
| 20 times the timeout when all sessions, or a majority of at least 8, are overdue | Chosen, for a lost compute network. It is bounded, because a power failure looks the same and its locks must end |

The rule for sessions that lag by 16 epochs would have expired relayed sessions after 18 minutes, since they cannot learn
the epoch. It now counts only time in which the session reaches the leader.

## Former lock holders

A job that was paused past its session overwrote a counter that a separate lock file protected: 5 became 1. Only the
locked file itself was bound to the session. Failing the whole mount would end unrelated jobs, and a signal is not
something that a file system may send. The mount now records the process and the session of each lock, and refuses the
changes of that process and its descendants under any later session. Renames count, since write-then-rename is the usual
way to save. `/proc` ancestry is read only while a lost lock exists.

The first version returned the error kind of an expired session. The client then waited 60 s for a replacement of the
healthy session before it failed the save.

A window remains: shards log the end of a session independently, so a shard that is slow or unavailable can accept a save
under the old session after another shard has released the lock. Closing it needs all shards to confirm before any lock
moves, which would let one unavailable shard keep every dead client's locks.

## Ending sessions

One entry deleted all rows, with a linear search of the dirty inodes per hold: 28 s at 80,000 holds. An entry now deletes
512 rows and returns the key at which the next resumes. Restarting each entry at the session's first key would be quadratic
again, in tombstones. A session's channels sort before its locks, so it is refused before any of its locks moves.

One key per ended session remained while any older session lived, which a mount does for months. Session ids are
consecutive, so adjacent ended ids merge into ranges, and the live sessions bound their number.
