# Cluster time

**Problem.** The hybrid logical clock took the maximum of all wall clocks, and every frame spread it. One mount that was
25 hours ahead saved one file: all history expired, and every later timestamp was the previous one plus 1 ns, so Python
ran stale bytecode. A rolling restart did not help, because each restarted process learned the value from the others. A
node that started 200 days ahead renewed its certificate from itself, with a validity that began in 170 days.

## Options

These were compared by reasoning. Only the last was built.

| Option | Result |
| --- | --- |
| Ignore timestamps far ahead of the local wall clock | Stops the spread, but a wrong shard leader still dates everybody's files, and a process that is behind ignores all timestamps |
| Only shard leaders assign times | The leader's clock is one machine's clock. `mtime` must also be known at `write`, before any call |
| Exit when the clock differs from the peers' | Turns a wrong clock into an outage of that node, and a mount's exit loses open files |
| An unbounded logical clock for backups, and a separate time for files | One wrong value from an old client would remove the causal order of file times permanently |
| Median of 7 servers as the physical part, and a lead of at most 1 s | Chosen. The frame format is unchanged, and a wrong value disappears when its process restarts |

A reading proves only that the remote time lay between the send and the receipt. The correction is the smallest one that
satisfies this, not NTP's midpoint: correct clocks get a correction of exactly 0, however slow or often retried the call
was. Storage nodes are sources too, because one metadata node, or two of three, cannot outvote a wrong clock. With an even
count the current estimate breaks the tie, since it has advanced on the monotonic clock since the last agreement.

The backup cut depends on every process accepting the timestamps that it receives. A shard leader that ignored the cut's
timestamp refuses the hold, and the backup fails. A client whose estimate is over 1 s behind, which lasts up to 2 s after
a suspend, does not carry the cut from one shard to another.

## Certificates

A start of validity protects nothing in a private authority, so certificates now begin with the authority's own. A
verifier never uses a time before the start of its own certificate, which lets a machine with a reset clock connect and
learn the time. The opposite case has no such fix: a process that starts years ahead cannot distinguish its clock from
expired peers. Renewal waits for the cluster time, and rejects a certificate that would shorten the present one.

## Stored times

Clamping future times when they are read was the first idea. It is wrong: a time 25 hours ahead stops being clamped a day
later, and changes at every `stat` until then. Repairing an inode only at its next change leaves a future target that
`make` never rebuilds. So the leader scans once and logs the repairs. The order among repaired files is lost: their times
differ by nanoseconds, and shards do not know a common offset.
