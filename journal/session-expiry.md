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

**Slow shards.** Shards logged the end of a session independently, so one could accept a save after another had released the lock.

| Option | Result |
| --- | --- |
| A save carries a deadline | It depends on clocks, and an entry can commit long after the leader's check |
| The next holder passes a token to each shard that it uses | Its reads would have to be logged, and the jobs that it starts on other mounts have no token |
| **All shards refuse the session before any releases a lock** | Chosen. Only shards with locks log a second entry. While a shard has no majority, no dead client's lock moves |

That was not enough: a staged rename takes effect when its participant logs its intent, and a participant checks no session. The first
round therefore also waits for the shard's staged mutations. The `locks` simulation finds either omission with its second seed. Without
long delays between shards it needed 18 seeds for the first.

**Orphans.** The kernel forgets an orphan's first parent.

| Option | Result |
| --- | --- |
| Follow fork events | It costs an event for each fork on the machine, and they can be lost |
| Mark the holder with an inherited resource limit | Exact, but it changes the user's process, and two mounts would overwrite each other's marks |
| Look for the lock's descriptor | Python's `subprocess` closes it |
| **Refuse each process that may be an orphan of the holder** | Chosen. It is younger than the holder, in its cgroup, and has an older parent that is an init process or has another session or process group |

An unrelated process that fits gets `EIO` while the lost lock stays open. Nothing in `/proc` identifies a subreaper, so an orphan that shares
its session is missed, unless it has the holder's process group and the subreaper has not.

## Ending sessions

One entry deleted all rows, with a linear search of the dirty inodes per hold: 28 s at 80,000 holds. An entry now deletes
512 rows and returns the key at which the next resumes. Restarting each entry at the session's first key would be quadratic
again, in tombstones. A session's channels sort before its locks, so it is refused before any of its locks moves.

On real processes, a mount with 80,000 open files on one shard was killed, with a session timeout of 8 s, while another mount called `utimensat`
on that shard. These are single runs, side by side at a load average of 300, before the second round was added.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Longest call | 57.6 s | 0.81 s; the next longest 0.18 s |
| From the kill until its lock moved | 64.7 s | 12.0 s |
| Of 5.8 MB of holds, growth of the metadata that remained | 253 bytes | 353 bytes |

One key per ended session remained while any older session lived, which a mount does for months. Session ids are
consecutive, so adjacent ended ids merge into ranges, and the live sessions bound their number.
